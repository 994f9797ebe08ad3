package com.rivanne.raft;

import com.rivanne.raft.Message.Handshake;
import com.rivanne.raft.Message.ProcessClaim;
import java.util.HashMap;
import java.util.Map;

/**
 * Ends one of two processes of a node that contend for a peer's connection. Safety does not need
 * that, because {@link BootRegistry} fences one of them.
 *
 * <p>A peer that has handshakes from one process, then from another, and then from the first again
 * has seen both run at the same time. It relays the last claim of each to the other. A process
 * exits only on a claim that names it, so no process that ended before its start can end it.
 */
final class RivalDetector {
  /**
   * The last claims of the two latest processes of a peer.
   *
   * @param hasReturned whether the process of {@code latest} also preceded that of {@code previous}
   */
  private record PeerClaims(ProcessClaim latest, ProcessClaim previous, boolean hasReturned) {
    static final PeerClaims NONE = new PeerClaims(ProcessClaim.NONE, ProcessClaim.NONE, false);

    PeerClaims addClaim(ProcessClaim claim) {
      return claim.processId() == latest.processId()
          ? new PeerClaims(claim, previous, hasReturned)
          : new PeerClaims(claim, latest, claim.processId() == previous.processId());
    }

    ProcessClaim getRival() {
      return hasReturned ? previous : ProcessClaim.NONE;
    }
  }

  private final int localId;
  private final ProcessArbiter arbiter;
  private final BootRegistry boots;
  private final Map<Integer, PeerClaims> claimsByPeerId = new HashMap<>();
  // The other process of this node that each peer has last reported, or 0.
  private final Map<Integer, Long> rivalIdByPeerId = new HashMap<>();

  RivalDetector(int localId, ProcessArbiter arbiter, BootRegistry boots) {
    this.localId = localId;
    this.arbiter = arbiter;
    this.boots = boots;
  }

  ProcessClaim createClaim(int peerId) {
    long rivalId = rivalIdByPeerId.getOrDefault(peerId, 0L);
    boolean isDismissed = rivalId != 0 && arbiter.tryDismiss(rivalId, boots.isAnnounced());
    return new ProcessClaim(
        arbiter.getProcessId(), isDismissed ? rivalId : 0, boots.getBootId(localId));
  }

  /** Returns the claim to relay to {@code peerId}. */
  ProcessClaim getRivalClaim(int peerId) {
    return claimsByPeerId.getOrDefault(peerId, PeerClaims.NONE).getRival();
  }

  /**
   * Takes a handshake whose boot vector has been merged. Returns whether an answer would have news.
   *
   * @throws SupersededBootException if another process of this node has dismissed this one
   */
  boolean onHandshake(int peerId, Handshake handshake) {
    ProcessClaim previousRival = getRivalClaim(peerId);
    claimsByPeerId.put(
        peerId, claimsByPeerId.getOrDefault(peerId, PeerClaims.NONE).addClaim(handshake.claim()));
    boolean hasNewRival = recordRival(peerId, handshake.rivalClaim());
    return hasNewRival || getRivalClaim(peerId).processId() != previousRival.processId();
  }

  private boolean recordRival(int peerId, ProcessClaim rival) {
    long rivalId = rival.processId();
    if (rivalId == arbiter.getProcessId()) {
      // The connection changed after the peer had sent this.
      return false;
    }
    if (rival.dismissedId() == arbiter.getProcessId()
        && rival.announcedBootId() == boots.getBootId(localId)
        && arbiter.acceptDismissal(rivalId)) {
      throw new SupersededBootException(localId);
    }
    long previousId = rivalIdByPeerId.getOrDefault(peerId, 0L);
    rivalIdByPeerId.put(peerId, rivalId);
    return rivalId != 0 && rivalId != previousId;
  }
}
