package com.rivanne.raft;

import com.rivanne.raft.Message.Handshake;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Establishes the peers' boot IDs, and decides when a restarted replica has responses from enough
 * of them to know every term in which its earlier boots helped to elect a leader.
 *
 * <p>Boot IDs are random, so their order must be proved. A live replica that receives another boot
 * ID used for itself declares that it supersedes that ID, and a peer replaces the ID that it knows
 * only on such a declaration. A delayed handshake therefore never reinstates a dead boot. A
 * superseded boot that still runs is among the {@link RetiredBoots}, whose declarations are
 * ignored.
 */
final class Handshaker {
  private final RaftConfig config;
  private final RaftLog log;
  private final LocalState local;
  // The peers whose known boot has shown that it knows the local boot.
  private final BitSet confirmedIds = new BitSet();
  // The nodes that have reported their membership since the local boot started.
  private final BitSet reportedIds = new BitSet();
  private @Nullable Tally answers;
  // The local membership, with the last revision in which a node has seen its target unchanged.
  private @Nullable Membership reportedMembership;
  // The local membership at the previous tick.
  private Membership previousMembership;
  private List<Integer> hostNodeIds = List.of();
  private int ticksSinceRequest;

  Handshaker(RaftConfig config, RaftLog log, LocalState local) {
    this.config = config;
    this.log = log;
    this.local = local;
    previousMembership = local.getMembership();
    answers = new Tally(config, local);
  }

  void setHostNodeIds(List<Integer> nodeIds) {
    hostNodeIds = nodeIds;
  }

  /** Returns whether the replica may vote, campaign and acknowledge. */
  boolean isComplete() {
    return answers == null;
  }

  /** Returns the answers so far, or null if the handshake is complete. */
  @Nullable Tally getAnswers() {
    return answers;
  }

  /** Returns whether every peer has told the local boot which boots it remembers. */
  boolean isConfirmedByAllPeers() {
    return local.getPeerIds().stream().allMatch(confirmedIds::get);
  }

  /** Starts the handshake of a new local boot. */
  void restartHandshake() {
    confirmedIds.clear();
    reportedIds.clear();
    answers = new Tally(config, local);
    requestAnswers();
  }

  /** Completes the handshake on the operator's assertion that the stored term is current. */
  void skipQuorum() {
    answers = null;
  }

  /** Returns whether this call completed the handshake. */
  boolean completeAsSoleVoter() {
    if (answers == null
        || !local.getMembership().hasSoleVoter(config.localId())
        || !answers.hasQuorum()
        || !listAwaitedTargetIds().isEmpty()) {
      return false;
    }
    answers = null;
    return true;
  }

  /**
   * Returns the nodes whose membership a sole voter has yet to receive. Its quorum contains no
   * other replica that could reveal that the stored membership is outdated, so it asks the nodes of
   * every placement from the stored one on. If it has missed a revision, that can be any node,
   * unless another node has seen that the revision left the placement unchanged.
   */
  List<Integer> listAwaitedTargetIds() {
    if (isComplete() || !local.getMembership().hasSoleVoter(config.localId())) {
      return List.of();
    }
    Placement stored = local.getMembership().target();
    Placement target = local.getTarget();
    boolean hasMissedRevision = target.revision() > getLastKnownRevision() + 1;
    Stream<Integer> earlierIds =
        hostNodeIds.stream().filter(id -> hasMissedRevision || stored.nodeIds().contains(id));
    return Stream.concat(target.nodeIds().stream(), earlierIds)
        .distinct()
        .filter(nodeId -> nodeId != config.localId() && !reportedIds.get(nodeId))
        .toList();
  }

  /** Returns the last revision through which the stored target is known to have applied. */
  private long getLastKnownRevision() {
    Membership stored = local.getMembership();
    return reportedMembership != null && reportedMembership.hasSameVersion(stored)
        ? reportedMembership.target().revision()
        : stored.target().revision();
  }

  private void recordMembership(Membership reported) {
    Membership stored = local.getMembership();
    if (reported.hasSameVersion(stored)
        && reported.target().nodeIds().equals(stored.target().nodeIds())
        && reported.target().revision() > getLastKnownRevision()) {
      reportedMembership = reported;
    }
  }

  void onTick() {
    if (!local.getMembership().hasSameVersion(previousMembership)) {
      // A new voter must hear of the boots that were admitted while it was disconnected.
      previousMembership = local.getMembership();
      confirmedIds.clear();
      requestAnswers();
    } else if (++ticksSinceRequest >= config.heartbeatTicks()) {
      requestAnswers();
    }
  }

  void requestAnswers() {
    ticksSinceRequest = 0;
    Stream.concat(local.getPeerIds().stream(), listAwaitedTargetIds().stream())
        .distinct()
        .forEach(this::requestAnswer);
  }

  /** Asks for a newer membership, also on the target's nodes, in case all known peers have left. */
  void requestMembership() {
    Stream.concat(local.getPeerIds().stream(), local.getTarget().nodeIds().stream())
        .filter(nodeId -> nodeId != config.localId())
        .distinct()
        .forEach(nodeId -> sendUnsolicited(nodeId, true));
  }

  void requestAnswer(int peerId) {
    if (!confirmedIds.get(peerId) || !isComplete() || local.isAmbiguous(peerId)) {
      sendUnsolicited(peerId, true);
    }
  }

  /** Returns whether {@code message} established a new boot of the peer. */
  boolean onHandshake(int peerId, Message message, Handshake handshake) {
    mergeRetiredBoots(peerId, handshake);
    boolean isForLocalBoot = message.receiverBootId() == local.getLocalBootId();
    if (isForLocalBoot) {
      reportedIds.set(peerId);
    }
    if (local.getMembership().hasSoleVoter(config.localId())) {
      if (isForLocalBoot && message.senderBootId() == 0) {
        recordMembership(handshake.attestation().membership());
      }
      completeAsSoleVoter();
      if (message.senderBootId() == 0) {
        // The sender has no replica, and would answer a reply with another removal notice.
        return false;
      }
    }
    boolean wasKnown = message.senderBootId() == local.getBootId(peerId);
    boolean isNewBoot =
        !wasKnown
            && isForLocalBoot
            && handshake.supersededBootId() == local.getBootId(peerId)
            && !local.getRetiredBoots().contains(peerId, message.senderBootId());
    if (isNewBoot) {
      local.setBootId(peerId, message.senderBootId());
      confirmedIds.clear(peerId);
      // Other recovering peers cannot combine the old crash vector with the new boot's answer.
      local.getPeerIds().stream()
          .filter(peer -> peer != peerId)
          .forEach(peer -> sendUnsolicited(peer, false));
    }

    boolean isKnown = wasKnown || isNewBoot;
    if (isKnown) {
      local.mergeReportedBoots(peerId, handshake.attestation());
    }
    long presumedLocalBootId = handshake.attestation().getBootId(config.localId());
    if (isKnown && presumedLocalBootId == local.getLocalBootId()) {
      confirmedIds.set(peerId);
      recordAnswer(peerId, handshake);
    }
    if (handshake.replyRequested() || !wasKnown) {
      Handshake reply = createHandshake(presumedLocalBootId, !isKnown);
      local.sendHandshake(peerId, message.senderBootId(), reply);
    }
    return isNewBoot;
  }

  private void mergeRetiredBoots(int peerId, Handshake handshake) {
    List<RetiredBoots.Boot> previous = local.getRetiredBoots().getBoots(config.localId());
    local.mergeRetiredBoots(handshake.attestation());
    if (!isComplete() && !previous.equals(local.getRetiredBoots().getBoots(config.localId()))) {
      // The other peers' answers no longer count.
      local.getPeerIds().stream().filter(peer -> peer != peerId).forEach(this::requestAnswer);
    }
  }

  private void recordAnswer(int peerId, Handshake handshake) {
    if (answers != null) {
      answers.recordAnswer(peerId, handshake.attestation());
      answers.discardOutdatedAnswers();
      if (answers.hasQuorum() && listAwaitedTargetIds().isEmpty()) {
        answers = null;
        local.markAdmitted();
      }
    }
  }

  private void sendUnsolicited(int peerId, boolean replyRequested) {
    local.sendHandshake(peerId, local.getBootId(peerId), createHandshake(0, replyRequested));
  }

  private Handshake createHandshake(long supersededBootId, boolean replyRequested) {
    return new Handshake(
        supersededBootId, replyRequested, log.getLastIndex() > 0, local.createAttestation());
  }
}
