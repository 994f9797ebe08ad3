package com.rivanne.raft;

import com.rivanne.raft.Message.Handshake;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges handshakes, and runs the two rounds that admit the local boot: a quorum reserves its
 * ID, and a quorum then stores its announcement. The answers of the second round carry every term
 * in which an earlier boot helped to elect a leader, and every boot that one helped to admit.
 *
 * <p>A sole voter has no quorum that overlaps those of later memberships. Its handshake needs the
 * membership of every other node of its stored placement and of the newest one, and of every
 * matching node if it has missed a revision between them. A revision is not missed if a node
 * without a replica has seen that it left the placement unchanged, which the file {@code
 * placements} keeps across restarts. While an awaited node is dead, {@code drain} and {@code
 * remove-node} cannot finish: start or replace that node, or run {@code trust}, which skips the
 * handshake. A node that {@code cluster.toml} names as a shard's only replica starts once a
 * majority of the ledger nodes has confirmed the file's revision.
 */
final class Handshaker {
  // In election timeouts. A running rival regains a peer's connection several times within it.
  private static final int RIVAL_TIMEOUT_FACTOR = 10;

  private final RaftConfig config;
  private final LocalState local;
  private final BootRegistry boots;
  private final RivalDetector rivals;
  // The nodes to which a handshake is due, and those among them that are asked for a reply.
  private final BitSet receiverIds = new BitSet();
  private final BitSet requestedIds = new BitSet();
  // The nodes that have reported their membership since the local boot started.
  private final BitSet reportedIds = new BitSet();
  // The answers of the current round, or null once the local boot is admitted.
  private @Nullable Tally answers;
  // The local membership, with the last revision in which a node has seen its target unchanged.
  private @Nullable Membership reportedMembership;
  private List<Integer> hostNodeIds = List.of();
  private int ticksSinceRequest;
  private int ticksUntilAnnouncement;
  private boolean hasRecentHandshake;

  Handshaker(RaftConfig config, LocalState local, BootRegistry boots, ProcessArbiter arbiter) {
    this.config = config;
    this.local = local;
    this.boots = boots;
    rivals = new RivalDetector(config.localId(), arbiter, boots);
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

  /**
   * Starts again after a higher boot has superseded the local one. If that boot's process still
   * runs, it must get the time to dismiss this one, which would otherwise supersede and dismiss it.
   */
  void restartAsSuperseded() {
    ticksUntilAnnouncement = RIVAL_TIMEOUT_FACTOR * config.electionTicks();
    restartHandshake();
  }

  /** Starts the first round again, under a higher boot ID. */
  private void restartHandshake() {
    boots.drawBootId();
    startRound();
  }

  /** Completes the handshake on the operator's assertion that the stored term is current. */
  void skipQuorum() {
    if (!boots.isAnnounced()) {
      boots.announceBoot();
      local.persistTerm();
      notifyPeers();
    }
    answers = null;
  }

  /** Ends the current round if it has a quorum. Returns whether that completed the handshake. */
  boolean advanceHandshake() {
    if (answers == null || !local.isStateDurable()) {
      return false;
    }
    if (!boots.isAnnounced()) {
      advanceReservation(answers);
    } else if (local.mayCreateGroup() && answers.isUnanimous()) {
      // Each answer reported term 0, because the replica adopts any higher term.
      local.createGroup();
      notifyPeers();
    } else if (answers.hasQuorum() && listAwaitedTargetIds().isEmpty()) {
      answers = null;
    }
    return isComplete();
  }

  /** Damaged replicas count, so that a new group and a halted one can order their boots too. */
  private void advanceReservation(Tally reservations) {
    if (!reservations.hasTrustedMajority() && !reservations.isUnanimous()) {
      return;
    }
    if (!boots.hasHighestReservation()) {
      restartHandshake();
    } else if (ticksUntilAnnouncement == 0 && listAwaitedTargetIds().isEmpty()) {
      boots.announceBoot();
      startRound();
    }
  }

  private void startRound() {
    answers = new Tally(config, local);
    local.persistBootVector();
    requestAnswers();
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
    if (!isComplete() && ++ticksSinceRequest >= config.heartbeatTicks()) {
      // No dismissal can arrive while no peer answers, so that time does not count.
      if (hasRecentHandshake) {
        ticksUntilAnnouncement = Math.max(0, ticksUntilAnnouncement - ticksSinceRequest);
      }
      hasRecentHandshake = false;
      requestAnswers();
    }
  }

  void requestAnswers() {
    ticksSinceRequest = 0;
    local.getPeerIds().forEach(this::requestAnswer);
    listAwaitedTargetIds().forEach(this::requestAnswer);
  }

  /** Asks for a newer membership, also on the target's nodes, in case all known peers have left. */
  void requestMembership() {
    local.getPeerIds().forEach(this::requestAnswer);
    local.getTarget().nodeIds().forEach(this::requestAnswer);
  }

  void requestAnswer(int nodeId) {
    if (nodeId != config.localId()) {
      receiverIds.set(nodeId);
      requestedIds.set(nodeId);
    }
  }

  /** Replaces the answers that recovering peers have, after the local attestation has changed. */
  void notifyPeers() {
    local.getPeerIds().forEach(receiverIds::set);
  }

  /** Takes a handshake whose term, membership and boot vector the replica has adopted. */
  void onHandshake(int peerId, Message message, Handshake handshake) {
    hasRecentHandshake = true;
    if (handshake.replyRequested()) {
      receiverIds.set(peerId);
    }
    long localBootId = boots.getLocalBootId();
    BootVector peerVector = handshake.boots();
    boolean hasStoredAnnouncement = peerVector.getAnnouncedId(config.localId()) == localBootId;
    boolean isFresh = message.receiverBootId() == localBootId || hasStoredAnnouncement;
    if (isFresh) {
      reportedIds.set(peerId);
    }
    if (message.senderBootId() == 0) {
      // The sender has no replica, so it counts toward no quorum.
      if (isFresh && local.getMembership().hasSoleVoter(config.localId())) {
        recordMembership(handshake.attestation().membership());
      }
      return;
    }
    if (rivals.onHandshake(peerId, handshake)) {
      receiverIds.set(peerId);
    }
    local.sendOrphanedEntries(peerId, handshake.attestation());
    // An unannounced sender's vector names its previous boot, which did not give this answer.
    boolean isAnswer =
        boots.isAnnounced()
            ? hasStoredAnnouncement && message.senderBootId() == boots.getBootId(peerId)
            : peerVector.getReservedId(config.localId()) >= localBootId;
    if (answers != null && isAnswer) {
      answers.recordAnswer(peerId, handshake.attestation());
    }
  }

  /** Sends the handshakes that are due, once all that they report is durable. */
  void flush() {
    if (!receiverIds.isEmpty() && local.isStateDurable()) {
      receiverIds.stream().forEach(this::sendHandshake);
      receiverIds.clear();
      requestedIds.clear();
    }
  }

  private void sendHandshake(int peerId) {
    local.sendHandshake(
        peerId,
        new Handshake(
            requestedIds.get(peerId),
            rivals.createClaim(peerId),
            rivals.getRivalClaim(peerId),
            local.createAttestation()));
  }
}
