package com.rivanne.node.balancing;

import java.util.Collection;
import java.util.stream.Stream;

/**
 * Corrects the weights of event loops by their measured busy time. Log bytes misjudge a shard: a
 * large one is cheaper for each request, and a loop may also serve another's sockets or have a slow
 * CPU. In light traffic a loop spends its spare time on small batches, so its busy time counts only
 * once some loop of the compared nodes is nearly full.
 *
 * @param trust how much of a measured difference applies, from 0 to 1
 * @param weightPerDemand the weight of a whole CPU, on all compared nodes together
 */
record LoopCalibration(double trust, double weightPerDemand) {
  static final LoopCalibration NONE = new LoopCalibration(0, 0);

  private static final double MIN_TRUSTED_BUSY_SHARE = 0.65;
  private static final double FULLY_TRUSTED_BUSY_SHARE = 0.8;
  private static final double THRESHOLD_REDUCTION = 0.4;

  /** The weights of {@code nodes} must have the same units. */
  static LoopCalibration measureNodes(Collection<NodeLoad> nodes) {
    double maxBusyShare = streamLoops(nodes).mapToDouble(LoopLoad::busyShare).max().orElse(0);
    if (maxBusyShare <= MIN_TRUSTED_BUSY_SHARE) {
      return NONE;
    }
    double trust =
        (maxBusyShare - MIN_TRUSTED_BUSY_SHARE)
            / (FULLY_TRUSTED_BUSY_SHARE - MIN_TRUSTED_BUSY_SHARE);
    return new LoopCalibration(
        Math.min(1, trust),
        streamLoops(nodes).mapToDouble(LoopLoad::meanWeight).sum()
            / streamLoops(nodes).mapToDouble(LoopLoad::estimateDemand).sum());
  }

  /**
   * Returns the weight of the loop's present shards, plus what the measurement exceeded its shards
   * of that time by. A move thus counts at once, although the measurement trails it.
   */
  long computeLoopWeight(NodeLoad node, int loopIndex) {
    LoopLoad loop = node.loops().get(loopIndex);
    return node.sumShardWeights(loopIndex)
        + Math.round(trust * (loop.estimateDemand() * weightPerDemand - loop.meanWeight()));
  }

  /** Returns a smaller {@code threshold} while loops are nearly full, where each percent counts. */
  double scaleThreshold(double threshold) {
    return threshold * (1 - trust * THRESHOLD_REDUCTION);
  }

  private static Stream<LoopLoad> streamLoops(Collection<NodeLoad> nodes) {
    return nodes.stream().flatMap(node -> node.loops().stream());
  }
}
