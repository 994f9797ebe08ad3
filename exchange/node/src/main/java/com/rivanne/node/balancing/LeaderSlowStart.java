package com.rivanne.node.balancing;

import java.util.HashMap;
import java.util.Map;

/**
 * Lets the share of the traffic that a peer leads rise only gradually once it becomes ready. A
 * restarted node has not compiled a leader's code, and would stall the busiest shards on it.
 */
final class LeaderSlowStart {
  // A node that leads nothing may lead a third after 13 s.
  private static final double SHARE_INCREASE_PER_INTERVAL = 0.005;

  private final Map<Integer, Double> maxShareByNodeId = new HashMap<>();
  private Map<Integer, NodeLoad> peers = Map.of();

  /** Call once in each balancing interval. */
  void raiseLimits(Map<Integer, NodeLoad> readyPeersByNodeId) {
    peers = readyPeersByNodeId;
    maxShareByNodeId.keySet().retainAll(peers.keySet());
    peers.forEach(
        (nodeId, peer) ->
            maxShareByNodeId.merge(
                nodeId,
                peer.computeShare(ShardLoad::leading),
                (maxShare, share) -> Math.max(maxShare + SHARE_INCREASE_PER_INTERVAL, share)));
  }

  boolean allowsTransfer(LeaderPlanner.Transfer transfer) {
    NodeLoad peer = peers.get(transfer.targetNodeId());
    return peer != null
        && peer.computeShare(load -> load.leading() || load.shard() == transfer.shard())
            <= maxShareByNodeId.getOrDefault(transfer.targetNodeId(), 0.0);
  }
}
