package com.rivanne.raft;

import com.rivanne.raft.Message.Attestation;
import com.rivanne.raft.Message.Body;
import com.rivanne.raft.Message.Handshake;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The term, membership, trust and crash vector of a replica, and the only sender of its messages.
 *
 * <p>Invariant: no message but a handshake leaves before the term and the membership are durable.
 */
final class LocalState {
  private static final int MAX_WITHHELD_MESSAGES = 64;

  private record WithheldMessage(int receiverId, Message message) {}

  private final RaftConfig config;
  private final WriteTracker writes;
  private final RaftOutput output;
  private final List<WithheldMessage> withheldMessages = new ArrayList<>();
  // The peers whose entry in bootIds is among retiredBoots.
  private final BitSet retiredPeerIds = new BitSet();
  private final Map<Integer, ReportedBoots> reportedBootsByPeerId = new TreeMap<>();
  // The peers that have a reported boot other than their entry in bootIds.
  private final BitSet ambiguousPeerIds = new BitSet();
  // By node ID; 0 until a handshake has established the peer's boot.
  private long[] bootIds = {};
  private RetiredBoots retiredBoots = RetiredBoots.NONE;
  // The value of retiredBoots when a quorum admitted the local boot, or null before that.
  private @Nullable RetiredBoots bootsAtAdmission;
  private long localBootId;
  private long term;
  private Membership membership;
  private List<Integer> peerIds;
  private Placement requestedPlacement;
  private Trust trust;
  // Whether storage was that of a new group at the start, and the replica has not voted since.
  private boolean isBlank;
  // The voters when this replica became one; empty if it has been one since the start.
  private List<Integer> voterIdsAtPromotion = List.of();
  // The write of the current term and membership, or 0 once that is durable.
  private long stateWriteNumber;
  // The write that clears the damaged mark, while it is not durable; otherwise 0.
  private long repairWriteNumber;

  LocalState(
      RaftConfig config,
      HardState hardState,
      RandomGenerator random,
      WriteTracker writes,
      RaftOutput output) {
    this.config = config;
    this.writes = writes;
    this.output = output;
    term = hardState.term();
    trust = hardState.damaged() ? Trust.DAMAGED : Trust.SUSPECT;
    isBlank = term == 0 && !hardState.damaged();
    membership = hardState.membership();
    peerIds = membership.getPeerIds(config.localId());
    requestedPlacement = membership.target();
    drawBootId(random);
  }

  /** Retires the local boot, and continues as one that has just started on the same storage. */
  void startNewBoot(RandomGenerator random) {
    retiredBoots = retiredBoots.withBoot(config.localId(), localBootId);
    bootsAtAdmission = null;
    withheldMessages.clear();
    if (trust == Trust.TRUSTED) {
      trust = Trust.SUSPECT;
    }
    drawBootId(random);
  }

  private void drawBootId(RandomGenerator random) {
    localBootId = random.nextLong(1, Long.MAX_VALUE);
    setBootId(config.localId(), localBootId);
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
    if (!isVoter()) {
      voterIdsAtPromotion = newMembership.voterIds();
    }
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

  void persistTerm() {
    stateWriteNumber = writeHardState();
  }

  /** Reports damage until the mark is durably cleared, since a crash would bring it back. */
  Trust getReportedTrust() {
    return repairWriteNumber == 0 ? trust : Trust.DAMAGED;
  }

  boolean isTrusted() {
    return trust == Trust.TRUSTED;
  }

  boolean isBlank() {
    return isBlank;
  }

  void clearBlank() {
    isBlank = false;
  }

  void becomeDamaged() {
    isBlank = false;
    trust = Trust.DAMAGED;
    stateWriteNumber = writeHardState();
  }

  void becomeTrusted() {
    boolean wasDamaged = trust == Trust.DAMAGED;
    trust = Trust.TRUSTED;
    if (wasDamaged) {
      repairWriteNumber = writeHardState();
    }
  }

  long getLocalBootId() {
    return localBootId;
  }

  long getBootId(int peerId) {
    return peerId < bootIds.length ? bootIds[peerId] : 0;
  }

  void setBootId(int peerId, long bootId) {
    bootIds = Arrays.copyOf(bootIds, Math.max(bootIds.length, peerId + 1));
    bootIds[peerId] = bootId;
    retiredPeerIds.clear(peerId);
  }

  /**
   * Returns whether {@code bootId} is the known boot of {@code peerId}, is not retired, and has
   * superseded every other reported boot.
   */
  boolean isCurrentBoot(int peerId, long bootId) {
    return bootId == getBootId(peerId) && !retiredPeerIds.get(peerId) && !isAmbiguous(peerId);
  }

  /** Returns whether a boot of {@code peerId} has been reported that may follow the known one. */
  boolean isAmbiguous(int peerId) {
    return ambiguousPeerIds.get(peerId);
  }

  /** Takes an attestation of the known boot of {@code peerId}. */
  void mergeReportedBoots(int peerId, Attestation attestation) {
    getReportedBoots(peerId).setSupersededBoots(attestation.listSupersededBootIds(peerId));
    if (membership.isVoter(peerId) && needsReportsFrom(peerId)) {
      if (!isVoter()) {
        // No admission waits for a learner, so the voters may have forgotten its earlier reports.
        reportedBootsByPeerId.values().forEach(ReportedBoots::clearBoots);
      }
      // Includes removed nodes: if one rejoins, its admission must reveal what any voter names.
      for (int nodeId : attestation.listNamedNodeIds()) {
        if (nodeId != peerId && nodeId != config.localId()) {
          attestation.listNamedBootIds(nodeId).forEach(getReportedBoots(nodeId)::addBoot);
        }
      }
    }
    reportedBootsByPeerId.forEach(
        (nodeId, boots) ->
            ambiguousPeerIds.set(nodeId, !boots.listOtherBoots(getBootId(nodeId)).isEmpty()));
  }

  /**
   * Returns whether {@code voterId} may remember an admission from before this replica started or
   * became a voter. Any other report could only be a stale boot that makes a running peer suspect.
   */
  private boolean needsReportsFrom(int voterId) {
    return bootsAtAdmission == null || !isVoter() || voterIdsAtPromotion.contains(voterId);
  }

  private ReportedBoots getReportedBoots(int peerId) {
    return reportedBootsByPeerId.computeIfAbsent(peerId, _ -> new ReportedBoots());
  }

  /** Records that a quorum has told this boot about the node's earlier boots. */
  void markAdmitted() {
    bootsAtAdmission = retiredBoots;
  }

  /** Returns whether {@code bootId}, of this node, may have started after the local boot. */
  boolean mayBeLaterBoot(long bootId) {
    return bootsAtAdmission != null
        && bootId != 0
        && bootId != localBootId
        && !bootsAtAdmission.contains(config.localId(), bootId);
  }

  /** Returns whether {@code others} may have contained the local boot, and evicted it. */
  boolean mayBeEvictedFrom(RetiredBoots others) {
    return bootsAtAdmission != null && others.mayHaveEvictedSince(retiredBoots, config.localId());
  }

  RetiredBoots getRetiredBoots() {
    return retiredBoots;
  }

  /**
   * Adopts the retired boots of {@code attestation}, and retires any other boot that it names for
   * this node. Throws {@link RetiredBootException} if the local boot is retired.
   */
  void mergeRetiredBoots(Attestation attestation) {
    int localId = config.localId();
    if (attestation.retiredBoots().contains(localId, localBootId)) {
      throw new RetiredBootException(localId);
    }
    retiredBoots = retiredBoots.merge(attestation.retiredBoots());
    for (long namedBootId : attestation.listNamedBootIds(localId)) {
      if (namedBootId != localBootId) {
        retiredBoots = retiredBoots.withBoot(localId, namedBootId);
      }
    }
    for (RetiredBoots.Boot boot : retiredBoots.boots()) {
      if (boot.bootId() == getBootId(boot.nodeId())) {
        retiredPeerIds.set(boot.nodeId());
      }
    }
  }

  Attestation createAttestation() {
    Map<Integer, Long> knownBootIds = new TreeMap<>();
    for (int nodeId = 0; nodeId < bootIds.length; nodeId++) {
      if (bootIds[nodeId] != 0) {
        knownBootIds.put(nodeId, bootIds[nodeId]);
      }
    }
    return new Attestation(
        trust, knownBootIds, collectUnorderedBootIds(), retiredBoots, membership);
  }

  private Map<Integer, List<Long>> collectUnorderedBootIds() {
    Map<Integer, List<Long>> result = new TreeMap<>();
    reportedBootsByPeerId.forEach(
        (peerId, boots) -> result.put(peerId, boots.listOtherBoots(getBootId(peerId))));
    result.put(
        config.localId(),
        retiredBoots.getBoots(config.localId()).stream()
            .map(RetiredBoots.Boot::bootId)
            .filter(this::mayBeLaterBoot)
            .toList());
    result.values().removeIf(List::isEmpty);
    return result;
  }

  void sendMessage(int receiverId, Body body) {
    Message message = new Message(localBootId, getBootId(receiverId), term, body);
    if (stateWriteNumber == 0) {
      output.send(receiverId, message);
    } else if (withheldMessages.size() < MAX_WITHHELD_MESSAGES) {
      withheldMessages.add(new WithheldMessage(receiverId, message.copy()));
    }
  }

  void broadcastMessage(Body body) {
    peerIds.forEach(peerId -> sendMessage(peerId, body));
  }

  /** Sends at once: a peer that restores a term which is then lost has only been too cautious. */
  void sendHandshake(int peerId, long receiverBootId, Handshake handshake) {
    output.send(peerId, new Message(localBootId, receiverBootId, term, handshake));
  }

  void onPersisted(long writeNumber) {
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
    return writes.writeHardState(new HardState(term, trust == Trust.DAMAGED, membership));
  }
}
