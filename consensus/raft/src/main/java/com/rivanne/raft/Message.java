package com.rivanne.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message between two replicas of a group. The host conveys the group and the sender's node ID.
 *
 * @param senderBootId the ID of the sender's boot; see {@link BootRegistry}
 * @param receiverBootId the boot for which the message is meant, or 0 if the sender knows none
 * @param term the sender's current term, in pre-votes too
 */
public record Message(long senderBootId, long receiverBootId, long term, Body body) {

  /**
   * Returns a handshake that only conveys the {@code tombstone} of a deleted replica. It names no
   * boot of the sender, so it counts toward no quorum. An answer to a sole voter may instead repeat
   * its membership, with the last revision through which the sender has seen the target unchanged.
   *
   * @param receiverBootId the boot of the sole voter whose handshake it answers, or else 0
   */
  public static Message createRemovalNotice(
      Membership tombstone, BootVector boots, long receiverBootId) {
    var attestation = new Attestation(Trust.DAMAGED, false, tombstone, boots, LogEnd.UNKNOWN);
    var handshake = new Handshake(false, ProcessClaim.NONE, ProcessClaim.NONE, attestation);
    return new Message(0, receiverBootId, tombstone.term(), handshake);
  }

  /**
   * Returns whether this message belongs on the connection for bulk data. Bulk messages should stay
   * in order among themselves; reordering them is safe but causes retransmissions.
   */
  public boolean isBulk() {
    return body instanceof Append || body instanceof OrphanedEntries;
  }

  /** Returns whether this message is accepted from or for a boot other than the current one. */
  boolean isValidForAnyBoot() {
    return body instanceof Handshake || body instanceof OrphanedEntries;
  }

  /** Returns an equivalent message that borrows no array; see {@link Entry}. */
  public Message copy() {
    if (body instanceof OrphanedEntries(LogEnd previous, List<Entry> entries)) {
      var orphaned = new OrphanedEntries(previous, entries.stream().map(Entry::copy).toList());
      return new Message(senderBootId, receiverBootId, term, orphaned);
    }
    if (!(body instanceof Append append)) {
      return this;
    }
    List<Entry> entries = append.entries().stream().map(Entry::copy).toList();
    return new Message(
        senderBootId,
        receiverBootId,
        term,
        new Append(append.previousIndex(), append.previousTerm(), append.commitIndex(), entries));
  }

  /** Returns the sender's membership, if this kind of message carries it. */
  public @Nullable Membership findMembership() {
    if (body instanceof Heartbeat heartbeat) {
      return heartbeat.membership();
    }
    if (body instanceof VoteRequest request) {
      return request.membership();
    }
    return body instanceof Handshake handshake ? handshake.attestation().membership() : null;
  }

  /** Returns the sender's boot vector, or an empty one if this message does not carry it. */
  public BootVector getBootVector() {
    return body.boots();
  }

  /** The content of a message. */
  public sealed interface Body {
    default BootVector boots() {
      return BootVector.EMPTY;
    }
  }

  /** A body that only the leader of the message's term sends. */
  public sealed interface LeaderRequest extends Body {}

  /** A follower's answer to a {@link LeaderRequest}. */
  public sealed interface FollowerResponse extends Body {}

  /** Entries that follow {@code previousIndex}. Without entries, it asks for a response. */
  public record Append(long previousIndex, long previousTerm, long commitIndex, List<Entry> entries)
      implements LeaderRequest {}

  /** A commit index for which there was no append to carry it. Has no response. */
  public record CommitNotice(long commitIndex) implements LeaderRequest {}

  /** The leader's log starts after {@code baseIndex}; a follower without it needs a snapshot. */
  public record SnapshotNotice(long baseIndex, long baseTerm) implements LeaderRequest {}

  /**
   * Asserts leadership. A follower that is not trusted must catch up to {@code lastIndex}.
   *
   * @param boots empty once every follower has acknowledged {@code membership}
   */
  public record Heartbeat(
      long commitIndex, long lastIndex, long readRound, Membership membership, BootVector boots)
      implements LeaderRequest {}

  /** Tells the target of a leadership transfer to campaign without a pre-vote. */
  public record TimeoutNow() implements LeaderRequest {}

  /** The sender has stopped leading. */
  public record Resignation() implements LeaderRequest {}

  /** The follower's log durably matches the leader's through {@code matchIndex}. */
  public record AppendAccepted(long matchIndex) implements FollowerResponse {}

  /** The follower cannot match {@code previousIndex}, and names an entry that it has instead. */
  public record AppendRejected(long previousIndex, long hintIndex, long hintTerm)
      implements FollowerResponse {}

  /**
   * Echoes {@code readRound}, and the version of the heartbeat's membership, which is now durable.
   * An {@code electable} follower is trusted and may campaign. See {@link
   * RaftReplica#setConnectivity} for {@code connectivity}.
   *
   * @param boots empty if that of the heartbeat was
   */
  public record HeartbeatResponse(
      long readRound, long membershipVersion, boolean electable, int connectivity, BootVector boots)
      implements FollowerResponse {}

  /** Asks for a vote in the message's term, or for a pre-vote for the following term. */
  public record VoteRequest(
      boolean preVote, long lastIndex, long lastTerm, Membership membership, BootVector boots)
      implements Body {}

  /** Grants a {@link VoteRequest}. Refusals are not sent. */
  public record Vote(boolean preVote, Attestation attestation) implements Body {
    @Override
    public BootVector boots() {
      return attestation.boots();
    }
  }

  /** Entries of the sender's {@link LostLog} that follow {@code previous}. Has no response. */
  public record OrphanedEntries(LogEnd previous, List<Entry> entries) implements Body {}

  /** Tells the sender of a message from an earlier term about the current one. */
  public record TermNotice() implements Body {}

  /**
   * Reports the sender's durable term, membership and boot vector.
   *
   * @param rivalClaim the last claim of a second process of the receiver's node; see {@link
   *     RivalDetector}
   */
  public record Handshake(
      boolean replyRequested, ProcessClaim claim, ProcessClaim rivalClaim, Attestation attestation)
      implements Body {
    @Override
    public BootVector boots() {
      return attestation.boots();
    }
  }

  /**
   * Identifies a process; see {@link ProcessArbiter}.
   *
   * @param dismissedId another process of its node that is to exit, or 0
   * @param announcedBootId the node's boot as that process knew it. A later one voids the
   *     dismissal.
   */
  public record ProcessClaim(long processId, long dismissedId, long announcedBootId) {
    static final ProcessClaim NONE = new ProcessClaim(0, 0, 0);
  }

  /**
   * A replica's recovery state at the moment of a vote or a handshake.
   *
   * @param mayCreateGroup see {@link HardState}
   * @param logEnd the durable end of the replica's log, or {@link LostLog#end} if it is damaged
   */
  public record Attestation(
      Trust trust,
      boolean mayCreateGroup,
      Membership membership,
      BootVector boots,
      LogEnd logEnd) {}
}
