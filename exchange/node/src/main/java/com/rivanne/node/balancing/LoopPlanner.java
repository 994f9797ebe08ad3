package com.rivanne.node.balancing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns a node's shards to its event loops by greedy local search from the current assignment, so
 * that few shards move. A plan must gain more than a single move must, which is the hysteresis that
 * keeps noise from moving shards back and forth.
 */
final class LoopPlanner {
  // Fractions of the heaviest shared loop's weight.
  private static final double MIN_PLAN_GAIN = 0.07;
  private static final double URGENT_PLAN_GAIN = 0.15;
  private static final double MIN_MOVE_GAP = 0.03;
  // A shard this many times heavier than the mean loop gets a loop to itself, whatever the gain.
  private static final double HOT_SHARD_FACTOR = 1.1;
  private static final int REPLICA_COUNT = 3;

  private final List<ShardLoad> shards;
  private final long[] loopWeights;
  private final long evenLeaderWeight;
  private final double hotShardWeight;

  private LoopPlanner(NodeLoad node) {
    shards = new ArrayList<>(node.shards());
    loopWeights = new long[node.loopCount()];
    evenLeaderWeight =
        shards.stream().mapToLong(ShardLoad::getLeaderWeight).sum()
            / node.loopCount()
            / REPLICA_COUNT;
    shards.forEach(shard -> loopWeights[shard.loopIndex()] += getWeight(shard));
    hotShardWeight = HOT_SHARD_FACTOR * Arrays.stream(loopWeights).average().orElseThrow();
  }

  /**
   * The shards of a node, each with the loop on which it should run.
   *
   * @param isUrgent whether a hot shard gets its loop, or the heaviest loop gets much lighter
   */
  record Plan(List<ShardLoad> shards, boolean isUrgent) {}

  /** {@code peers} are the nodes that copy the assignment of {@code node}. */
  static Plan assignLoops(NodeLoad node, List<NodeLoad> peers) {
    LoopPlanner planner = new LoopPlanner(node);
    List<NodeLoad> nodes =
        Stream.concat(Stream.of(node), peers.stream().map(peer -> peer.convertWeights(node)))
            .toList();
    LoopCalibration calibration = LoopCalibration.measureNodes(nodes);
    planner.calibrateLoops(nodes, calibration);
    boolean hasHotShardOnSharedLoop = node.shards().stream().anyMatch(planner::isHotAndSharingLoop);
    long initialMaxWeight = planner.getMaxSharedWeight();
    // Each move lowers the sum of the squared loop weights, so the search ends.
    boolean moved;
    do {
      moved = planner.moveOneShard();
    } while (moved);
    double gain =
        1 - (double) planner.getMaxSharedWeight() / (double) Math.max(1, initialMaxWeight);
    boolean isUrgent = hasHotShardOnSharedLoop || gain > URGENT_PLAN_GAIN;
    return new Plan(
        isUrgent || gain > calibration.scaleThreshold(MIN_PLAN_GAIN)
            ? planner.shards
            : node.shards(),
        isUrgent);
  }

  /** Weighs each loop on the node where it is busiest, but leaves the loop of a hot shard to it. */
  private void calibrateLoops(List<NodeLoad> nodes, LoopCalibration calibration) {
    for (int loopIndex : listLoopsWithoutHotShard()) {
      long maxWeight =
          nodes.stream()
              .mapToLong(node -> calibration.computeLoopWeight(node, loopIndex))
              .max()
              .orElseThrow();
      long excessWeight = removeEvenLeaderShare(maxWeight) - loopWeights[loopIndex];
      loopWeights[loopIndex] += Math.round(calibration.trust() * (double) excessWeight);
    }
  }

  private List<Integer> listLoopsWithoutHotShard() {
    return IntStream.range(0, loopWeights.length)
        .filter(
            loop -> shards.stream().noneMatch(shard -> shard.loopIndex() == loop && isHot(shard)))
        .boxed()
        .toList();
  }

  /** Moves a shard to the lightest loop from the heaviest loop that has one that fits. */
  private boolean moveOneShard() {
    int lightestLoop =
        listLoopsWithoutHotShard().stream()
            .min(Comparator.comparingLong(loop -> loopWeights[loop]))
            .orElseThrow();
    ToLongFunction<ShardLoad> gap = shard -> getLoopWeight(shard) - loopWeights[lightestLoop];
    Optional<ShardLoad> best =
        shards.stream()
            .filter(this::isSharingLoop)
            .filter(shard -> getWeight(shard) > 0 && getWeight(shard) < gap.applyAsLong(shard))
            .filter(shard -> gap.applyAsLong(shard) > MIN_MOVE_GAP * getLoopWeight(shard))
            .min(
                Comparator.comparingLong(gap)
                    .reversed()
                    .thenComparingLong(
                        shard -> Math.abs(2 * getWeight(shard) - gap.applyAsLong(shard))));
    best.ifPresent(shard -> moveShard(shard, lightestLoop));
    return best.isPresent();
  }

  private void moveShard(ShardLoad shard, int loopIndex) {
    loopWeights[shard.loopIndex()] -= getWeight(shard);
    loopWeights[loopIndex] += getWeight(shard);
    shards.set(shards.indexOf(shard), shard.withLoopIndex(loopIndex));
  }

  private boolean isHotAndSharingLoop(ShardLoad shard) {
    return isHot(shard) && isSharingLoop(shard);
  }

  private boolean isHot(ShardLoad shard) {
    return getWeight(shard) > hotShardWeight;
  }

  private boolean isSharingLoop(ShardLoad shard) {
    return shards.stream()
        .anyMatch(
            other -> other.loopIndex() == shard.loopIndex() && other.shard() != shard.shard());
  }

  /**
   * The replicas' nodes share the leadership of a loop's small shards evenly, but one of them leads
   * all of a large shard. Its excess counts here, scaled because weights leave the even share out.
   */
  private long getWeight(ShardLoad shard) {
    long excessWeight = Math.max(0, shard.getLeaderWeight() - evenLeaderWeight);
    return shard.weight() + removeEvenLeaderShare(excessWeight);
  }

  private static long removeEvenLeaderShare(long weight) {
    return weight * REPLICA_COUNT / (REPLICA_COUNT + 1);
  }

  private long getLoopWeight(ShardLoad shard) {
    return loopWeights[shard.loopIndex()];
  }

  /** Leaves out the loops with a single shard, which no move can make lighter. */
  private long getMaxSharedWeight() {
    return shards.stream()
        .filter(this::isSharingLoop)
        .mapToLong(this::getLoopWeight)
        .max()
        .orElse(0);
  }
}
