package com.rivanne.raft;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A message between two replicas of a group. The host conveys the group and the sender's node ID.
 *
 * @param senderBootId the random ID that the sender drew when it started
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
  public static Message createRemovalNotice(Membership tombstone, long receiverBootId) {
    var attestation =
        new Attestation(Trust.DAMAGED, Map.of(), Map.of(), RetiredBoots.NONE, tombstone);
    return new Message(
        0, receiverBootId, tombstone.term(), new Handshake(0, false, false, attestation));
  }

  /**
   * Returns whether this message belongs on the connection for bulk data. Bulk messages should stay
   * in order among themselves; reordering them is safe but causes retransmissions.
   */
  public boolean isBulk() {
    return body instanceof Append;
  }

  /** Returns an equivalent message that borrows no array; see {@link Entry}. */
  public Message copy() {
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

  /** The content of a message. */
  public sealed interface Body {}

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

  /** Asserts leadership. A follower that is not trusted must catch up to {@code lastIndex}. */
  public record Heartbeat(long commitIndex, long lastIndex, long readRound, Membership membership)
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
   */
  public record HeartbeatResponse(
      long readRound, long membershipVersion, boolean electable, int connectivity)
      implements FollowerResponse {}

  /** Asks for a vote in the message's term, or for a pre-vote for the following term. */
  public record VoteRequest(boolean preVote, long lastIndex, long lastTerm, Membership membership)
      implements Body {}

  /** Grants a {@link VoteRequest}. Refusals are not sent. */
  public record Vote(boolean preVote, Attestation attestation) implements Body {}

  /** Tells the sender of a message from an earlier term about the current one. */
  public record TermNotice() implements Body {}

  /**
   * Exchanges boot IDs and terms. The only body that is accepted from or for an unknown boot.
   *
   * @param supersededBootId the sender's boot ID according to the handshake that this one answers
   * @param hasEntries whether the sender has a log entry or a snapshot, so that the group is not
   *     new
   */
  public record Handshake(
      long supersededBootId, boolean replyRequested, boolean hasEntries, Attestation attestation)
      implements Body {}

  /**
   * A replica's recovery state at the moment of a vote or a handshake.
   *
   * @param bootIds the crash vector: the boot IDs that it knows, by node ID
   * @param unorderedBootIds the other boots that it has heard of, and does not know to precede the
   *     one in {@code bootIds}, by node ID
   */
  public record Attestation(
      Trust trust,
      Map<Integer, Long> bootIds,
      Map<Integer, List<Long>> unorderedBootIds,
      RetiredBoots retiredBoots,
      Membership membership) {
    /** Returns 0 if the sender knows no boot of {@code nodeId}. */
    long getBootId(int nodeId) {
      return bootIds.getOrDefault(nodeId, 0L);
    }

    List<Long> getUnorderedBootIds(int nodeId) {
      return unorderedBootIds.getOrDefault(nodeId, List.of());
    }

    /** Returns the nodes of which the sender names a boot, whether or not they are members. */
    List<Integer> listNamedNodeIds() {
      return Stream.concat(bootIds.keySet().stream(), unorderedBootIds.keySet().stream())
          .distinct()
          .toList();
    }

    /** Returns the boots of {@code nodeId} that may be its latest, according to the sender. */
    List<Long> listNamedBootIds(int nodeId) {
      return Stream.concat(
              getUnorderedBootIds(nodeId).stream(), Stream.ofNullable(bootIds.get(nodeId)))
          .toList();
    }

    /** Returns the boots of the sender's node that were retired before the sender's admission. */
    List<Long> listSupersededBootIds(int senderId) {
      return retiredBoots.getBoots(senderId).stream()
          .map(RetiredBoots.Boot::bootId)
          .filter(bootId -> !getUnorderedBootIds(senderId).contains(bootId))
          .toList();
    }
  }
}
