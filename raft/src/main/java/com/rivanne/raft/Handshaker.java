package com.rivanne.raft;

import com.rivanne.raft.Message.Handshake;
import org.jspecify.annotations.Nullable;

/**
 * Establishes the peers' boot IDs, and decides when a restarted replica has heard from enough of
 * them to know every term in which its earlier boots helped to elect a leader.
 *
 * <p>Boot IDs are random, so their order must be proved. A live replica that hears another boot ID
 * used for itself declares that it supersedes that ID, and a peer replaces the ID that it knows
 * only on such a declaration. A delayed handshake therefore never reinstates a dead boot.
 */
final class Handshaker {
  private final RaftConfig config;
  private final LocalState local;
  // By rank: whether the peer's known boot has shown that it knows the local boot.
  private final boolean[] confirmed;
  private @Nullable Tally answers;
  private int ticksSinceRequest;

  Handshaker(RaftConfig config, LocalState local) {
    this.config = config;
    this.local = local;
    confirmed = new boolean[config.getMemberCount()];
    Tally tally = new Tally(config, local);
    answers = tally.hasQuorum() ? null : tally;
  }

  /** Returns whether the replica may vote, campaign and acknowledge. */
  boolean isComplete() {
    return answers == null;
  }

  /** Returns the answers so far, or null if the handshake is complete. */
  @Nullable Tally getAnswers() {
    return answers;
  }

  /** Completes the handshake on the operator's assertion that the stored term is current. */
  void skipQuorum() {
    answers = null;
  }

  void onTick() {
    if (++ticksSinceRequest >= config.heartbeatTicks()) {
      requestAnswers();
    }
  }

  void requestAnswers() {
    ticksSinceRequest = 0;
    config.getPeerRanks().forEach(this::requestAnswer);
  }

  void requestAnswer(int rank) {
    if (!confirmed[rank] || !isComplete()) {
      sendUnsolicited(rank, true);
    }
  }

  /** Returns whether {@code message} established a new boot of the peer. */
  boolean onHandshake(int rank, Message message, Handshake handshake) {
    boolean isForLocalBoot = message.receiverBootId() == local.getLocalBootId();
    boolean wasKnown = message.senderBootId() == local.getBootId(rank);
    boolean isNewBoot =
        !wasKnown && isForLocalBoot && handshake.supersededBootId() == local.getBootId(rank);
    if (isNewBoot) {
      local.setBootId(rank, message.senderBootId());
      confirmed[rank] = false;
      // Other recovering peers cannot combine the old crash vector with the new boot's answer.
      config
          .getPeerRanks()
          .filter(peer -> peer != rank)
          .forEach(peer -> sendUnsolicited(peer, false));
    }

    boolean isKnown = wasKnown || isNewBoot;
    long presumedLocalBootId = handshake.attestation().bootIds().get(config.getLocalRank());
    if (isKnown && presumedLocalBootId == local.getLocalBootId()) {
      confirmed[rank] = true;
      recordAnswer(rank, handshake);
    }
    if (handshake.replyRequested() || !wasKnown) {
      Handshake reply = new Handshake(presumedLocalBootId, !isKnown, local.createAttestation());
      local.sendHandshake(rank, message.senderBootId(), reply);
    }
    return isNewBoot;
  }

  private void recordAnswer(int rank, Handshake handshake) {
    if (answers != null) {
      answers.recordAnswer(rank, handshake.attestation());
      if (answers.hasQuorum()) {
        answers = null;
      }
    }
  }

  private void sendUnsolicited(int rank, boolean replyRequested) {
    Handshake handshake = new Handshake(0, replyRequested, local.createAttestation());
    local.sendHandshake(rank, local.getBootId(rank), handshake);
  }
}
