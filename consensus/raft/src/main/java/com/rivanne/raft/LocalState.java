package com.rivanne.raft;

import com.rivanne.raft.Message.Attestation;
import com.rivanne.raft.Message.Body;
import com.rivanne.raft.Message.Handshake;
import com.rivanne.raft.Message.HeartbeatResponse;
import com.rivanne.raft.Message.LeaderRequest;
import com.rivanne.raft.Message.OrphanedEntries;
import java.util.ArrayList;
import java.util.List;

/**
 * The hard state and the trust of a replica, and the only sender of its messages.
 *
 * <p>Invariant: no message leaves before the term is durable, no vote or acknowledgement before the
 * membership is, and no handshake before the boot vector is.
 */
final class LocalState {
  private static final int MAX_WITHHELD_MESSAGES = 64;

  private record WithheldMessage(int receiverId, Message message) {}

  private final RaftConfig config;
  private final WriteTracker writes;
  private final RaftOutput output;
  private final List<WithheldMessage> withheldMessages = new ArrayList<>();
  private final BootRegistry boots;
  private final RaftLog log;
  private LostLog lostLog;
  private long term;
  private Membership membership;
  private List<Integer> peerIds;
  private Placement requestedPlacement;
  private Trust trust;
  // Implies trust, but a replica that resumes a trusted boot can be far behind.
  private boolean hasCaughtUp;
  private boolean mayCreateGroup;
  // The latest write of the hard state, or 0 once that is durable.
  private long lastWriteNumber;
  // The write of the current term and membership, or 0 once that is durable.
  private long stateWriteNumber;
  // While stateWriteNumber is not 0: whether the pending writes change only the membership.
  private boolean isOnlyMembershipPending;
  // The write that clears the damaged mark, while it is not durable; otherwise 0.
  private long repairWriteNumber;

  LocalState(
      RaftConfig config,
      HardState hardState,
      RaftLog log,
      LostLog lostLog,
      BootRegistry boots,
      WriteTracker writes,
      RaftOutput output) {
    this.config = config;
    this.log = log;
    this.lostLog = lostLog;
    this.boots = boots;
    this.writes = writes;
    this.output = output;
    term = hardState.term();
    if (hardState.damaged()) {
      trust = Trust.DAMAGED;
    } else {
      // No quorum would fence a sole voter's boot after the node has run on another machine.
      boolean canResume =
          hardState.trustedLineageId() == config.lineageId()
              && !hardState.membership().hasSoleVoter(config.localId());
      trust = canResume ? Trust.TRUSTED : Trust.SUSPECT;
    }
    mayCreateGroup = hardState.mayCreateGroup();
    membership = hardState.membership();
    peerIds = membership.getPeerIds(config.localId());
    requestedPlacement = membership.target();
  }

  Membership getMembership() {
    return membership;
  }

  /** Returns the other voters and the learners. */
  List<Integer> getPeerIds() {
    return peerIds;
  }

  boolean isVoter() {
    return membership.isVoter(config.localId());
  }

  void setMembership(Membership newMembership) {
    isOnlyMembershipPending |= stateWriteNumber == 0;
    membership = newMembership;
    peerIds = membership.getPeerIds(config.localId());
    stateWriteNumber = writeHardState();
  }

  void requestPlacement(Placement placement) {
    requestedPlacement = placement;
  }

  /** Returns the later of the host's placement and the group's. */
  Placement getTarget() {
    return requestedPlacement.revision() > membership.target().revision()
        ? requestedPlacement
        : membership.target();
  }

  long getTerm() {
    return term;
  }

  void advanceTerm(long newTerm) {
    Invariants.checkRange("new term", newTerm, term + 1, Long.MAX_VALUE);
    term = newTerm;
    withheldMessages.clear();
    persistTerm();
  }

  boolean isTermDurable() {
    return stateWriteNumber == 0;
  }

  boolean isStateDurable() {
    return lastWriteNumber == 0;
  }

  /** Stores the boot vector without withholding messages, so that a leader keeps replicating. */
  void persistBootVector() {
    writeHardState();
  }

  void persistTerm() {
    isOnlyMembershipPending = false;
    stateWriteNumber = writeHardState();
  }

  /** Reports damage until the mark is durably cleared, since a crash would bring it back. */
  Trust getReportedTrust() {
    return repairWriteNumber == 0 ? trust : Trust.DAMAGED;
  }

  boolean isTrusted() {
    return trust == Trust.TRUSTED;
  }

  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  boolean isCurrent() {
    return hasCaughtUp && repairWriteNumber == 0;
  }

  /** Returns whether storage is newly formatted, and no replica is known to have left term 0. */
  boolean mayCreateGroup() {
    return mayCreateGroup && term == 0;
  }

  /** Clears the damaged mark of formatted storage, which cannot have replaced any data. */
  void createGroup() {
    mayCreateGroup = false;
    trust = Trust.SUSPECT;
    persistTerm();
    repairWriteNumber = stateWriteNumber;
  }

  /** Gives up the trust and the unsent messages of a boot that has been superseded. */
  void endBoot() {
    withheldMessages.clear();
    hasCaughtUp = false;
    if (trust == Trust.TRUSTED) {
      trust = Trust.SUSPECT;
    }
  }

  void becomeTrusted() {
    Trust previous = trust;
    trust = Trust.TRUSTED;
    hasCaughtUp = true;
    lostLog = LostLog.UNKNOWN;
    if (previous == Trust.DAMAGED) {
      repairWriteNumber = writeHardState();
    } else if (previous == Trust.SUSPECT) {
      writeHardState();
    }
  }

  BootVector getBootVector() {
    return boots.getVector();
  }

  Attestation createAttestation() {
    LogEnd logEnd = trust == Trust.DAMAGED ? lostLog.end() : writes.getDurableEnd();
    return new Attestation(trust, mayCreateGroup(), membership, boots.getVector(), logEnd);
  }

  /** Sends the next entries of the lost log, if the peer's log is an undamaged prefix of it. */
  void sendOrphanedEntries(int peerId, Attestation peer) {
    List<Entry> entries = lostLog.getEntriesAfter(peer.logEnd(), config.maxAppendBytes());
    if (peer.trust() != Trust.DAMAGED && !entries.isEmpty()) {
      sendMessage(peerId, new OrphanedEntries(peer.logEnd(), entries));
    }
  }

  /**
   * Extends the log without a leader. That is safe because it remains a prefix of a former leader's
   * log, and that leader gets no acknowledgement. Call only while no leader is known.
   */
  void appendOrphanedEntries(OrphanedEntries orphaned) {
    if (trust != Trust.DAMAGED && log.getEnd().equals(orphaned.previous())) {
      orphaned.entries().forEach(log::appendEntry);
    }
  }

  void sendMessage(int receiverId, Body body) {
    Message message = createMessage(receiverId, body);
    // A leader counts its own copy of a membership only once that is durable, as with an entry.
    if (stateWriteNumber == 0 || (isOnlyMembershipPending && body instanceof LeaderRequest)) {
      output.send(receiverId, message);
      return;
    }
    if (withheldMessages.size() < MAX_WITHHELD_MESSAGES) {
      withheldMessages.add(new WithheldMessage(receiverId, message.copy()));
    }
    // This answer confirms nothing. Without it, a slow sync of a membership would end the term, and
    // each new leader restates the membership.
    if (isOnlyMembershipPending && body instanceof HeartbeatResponse response) {
      var keepalive = new HeartbeatResponse(0, 0, false, response.connectivity(), BootVector.EMPTY);
      output.send(receiverId, createMessage(receiverId, keepalive));
    }
  }

  private Message createMessage(int receiverId, Body body) {
    return new Message(boots.getLocalBootId(), boots.getBootId(receiverId), term, body);
  }

  void broadcastMessage(Body body) {
    peerIds.forEach(peerId -> sendMessage(peerId, body));
  }

  /** Call only while {@link #isStateDurable} holds. */
  void sendHandshake(int peerId, Handshake handshake) {
    long receiverBootId = boots.getVector().getReservedId(peerId);
    output.send(peerId, new Message(boots.getLocalBootId(), receiverBootId, term, handshake));
  }

  void onPersisted(long writeNumber) {
    if (writeNumber >= lastWriteNumber) {
      lastWriteNumber = 0;
    }
    if (writeNumber >= repairWriteNumber) {
      repairWriteNumber = 0;
    }
    if (stateWriteNumber != 0 && writeNumber >= stateWriteNumber) {
      stateWriteNumber = 0;
      withheldMessages.forEach(withheld -> output.send(withheld.receiverId(), withheld.message()));
      withheldMessages.clear();
    }
  }

  private long writeHardState() {
    lastWriteNumber =
        writes.writeHardState(
            new HardState(
                term,
                trust == Trust.DAMAGED,
                membership,
                mayCreateGroup(),
                boots.getVector(),
                isTrusted() && boots.isAnnounced() ? config.lineageId() : HardState.NOT_TRUSTED));
    return lastWriteNumber;
  }
}
