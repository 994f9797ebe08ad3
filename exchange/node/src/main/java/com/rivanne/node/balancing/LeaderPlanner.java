package com.rivanne.node.balancing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses a shard whose leadership should go to a replica on a lighter event loop. It compares
 * loops, not nodes, because the heaviest loop is what limits throughput.
 */
final class LeaderPlanner {
  // As a fraction of the heavier loop's weight.
  private static final double MIN_GAP = 0.12;
  // The largest fraction of the gap that a transfer may shift. A transfer that reverses the gap
  // leaves it too small for the same shard to return.
  private static final double MAX_SHIFTED_GAP = 0.6;
  // A shard with more of its loop's weight may itself be what the weights misjudge, and would take
  // the measured excess along to each new leader.
  private static final double MAX_CALIBRATED_SHARE = 0.2;

  /** {@code gain} is the weight that the heavier of the two loops loses. */
  record Transfer(int shard, int targetNodeId, long gain) {}

  private LeaderPlanner() {}

  static Optional<Transfer> findTransfer(
      NodeLoad local, Map<Integer, NodeLoad> peersByNodeId, Predicate<Transfer> allowed) {
    Map<Integer, NodeLoad> peers = new TreeMap<>(peersByNodeId);
    peers.replaceAll((_, peer) -> peer.convertWeights(local));
    LoopCalibration measured =
        LoopCalibration.measureNodes(
            Stream.concat(Stream.of(local), peers.values().stream()).toList());
    List<Transfer> transfers = new ArrayList<>();
    for (ShardLoad shard : local.shards().stream().filter(ShardLoad::leading).toList()) {
      LoopCalibration calibration =
          shard.getLeaderWeight() < MAX_CALIBRATED_SHARE * local.sumShardWeights(shard.loopIndex())
              ? measured
              : LoopCalibration.NONE;
      long localWeight = local.findLoopWeight(shard.shard(), calibration).orElseThrow();
      // A heavier peer may be handing a shard to the same node at this moment.
      boolean isHeaviest =
          peers.values().stream()
              .allMatch(
                  peer -> peer.findLoopWeight(shard.shard(), calibration).orElse(0L) < localWeight);
      double maxShiftedGap = isHeaviest ? MAX_SHIFTED_GAP : MAX_SHIFTED_GAP / 2;
      long shiftedWeight = shard.getLeaderWeight();
      peers.forEach(
          (nodeId, peer) -> {
            long gap =
                localWeight - peer.findLoopWeight(shard.shard(), calibration).orElse(localWeight);
            if (gap > calibration.scaleThreshold(MIN_GAP) * localWeight
                && shiftedWeight < maxShiftedGap * gap) {
              long gain = Math.min(shiftedWeight, gap - shiftedWeight);
              transfers.add(new Transfer(shard.shard(), nodeId, gain));
            }
          });
    }
    return transfers.stream().filter(allowed).max(Comparator.comparingLong(Transfer::gain));
  }
}
