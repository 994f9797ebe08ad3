package com.rivanne.node.balancing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs both planners on three nodes whose busy time differs from what the weights predict. */
class LoopCalibrationTest {
  private static final int NODE_COUNT = 3;
  private static final int SHARD_COUNT = 64;
  private static final int LOOP_COUNT = 5;
  private static final double SAMPLE_SHARE = 0.2;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] weights =
      IntStream.range(0, SHARD_COUNT).mapToLong(shard -> 1_000_000 / (shard + 2)).toArray();
  private final double[] shardCostFactors = new double[SHARD_COUNT];
  private final double[][] loopCostFactors = new double[NODE_COUNT][LOOP_COUNT];
  private final int[] loopIndexes =
      IntStream.range(0, SHARD_COUNT).map(shard -> shard % LOOP_COUNT).toArray();
  private final int[] leaderIds =
      IntStream.range(0, SHARD_COUNT).map(shard -> shard % NODE_COUNT).toArray();
  private final LoopLoad[][] loads = new LoopLoad[NODE_COUNT][LOOP_COUNT];
  private double nominalBusyShare = 0.3;

  @BeforeEach
  void balanceInLightTraffic() {
    Arrays.fill(shardCostFactors, 1);
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      Arrays.fill(loopCostFactors[nodeId], 1);
      Arrays.fill(loads[nodeId], new LoopLoad(0, 0));
    }
    runRounds(100);
  }

  @Test
  void shouldUseTheLoopOfALargeShardThatIsCheaperThanItsWeight() {
    shardCostFactors[0] = 0.3;
    nominalBusyShare = 0.95;
    assertThat(getMaxDemand()).isGreaterThan(1);

    runRounds(25);

    assertThat(getMaxDemand()).isLessThan(0.94);
  }

  @Test
  void shouldRelieveOneSlowLoopOfOneNode() {
    loopCostFactors[1][3] = 1.5;
    nominalBusyShare = 0.75;
    assertThat(getMaxDemand()).isGreaterThan(1.05);

    runRounds(25);

    assertThat(getMaxDemand()).isLessThan(0.88);
  }

  @Test
  void shouldMoveLessThanEveryFiveSecondsDespiteNoise() {
    shardCostFactors[0] = 0.3;
    loopCostFactors[1][3] = 1.3;
    nominalBusyShare = 0.85;
    runRounds(200);

    assertThat(runRounds(500)).isLessThan(20);
  }

  @Test
  void shouldIgnoreBusyTimeInLightTraffic() {
    loopCostFactors[1][3] = 1.8;

    assertThat(runRounds(100)).isZero();
  }

  @Test
  void shouldKeepTheLoopAndTheLeaderOfAHotShard() {
    weights[0] = Arrays.stream(weights).sum() / 2;
    runRounds(100);
    int leaderId = leaderIds[0];
    nominalBusyShare = 0.9;

    for (double costFactor : List.of(0.2, 2.0)) {
      shardCostFactors[0] = costFactor;
      for (int round = 0; round < 100; round++) {
        runRounds(1);
        assertThat(loopIndexes).containsOnlyOnce(loopIndexes[0]);
        assertThat(leaderIds[0]).isEqualTo(leaderId);
      }
    }
  }

  /** Returns the number of moves and transfers. A round stands for 200 ms. */
  private int runRounds(int roundCount) {
    int changeCount = 0;
    for (int round = 0; round < roundCount; round++) {
      IntStream.range(0, NODE_COUNT).forEach(this::measureNode);
      for (ShardLoad shard :
          LoopPlanner.assignLoops(getLoad(0), List.of(getLoad(1), getLoad(2))).shards()) {
        changeCount += loopIndexes[shard.shard()] == shard.loopIndex() ? 0 : 1;
        loopIndexes[shard.shard()] = shard.loopIndex();
      }
      Map<Integer, NodeLoad> nodes = new TreeMap<>();
      IntStream.range(0, NODE_COUNT).forEach(nodeId -> nodes.put(nodeId, getLoad(nodeId)));
      var transfer = LeaderPlanner.findTransfer(nodes.remove(round % NODE_COUNT), nodes, _ -> true);
      if (transfer.isPresent()) {
        leaderIds[transfer.get().shard()] = transfer.get().targetNodeId();
        changeCount++;
      }
    }
    return changeCount;
  }

  private void measureNode(int nodeId) {
    NodeLoad node = getLoad(nodeId);
    for (int loop = 0; loop < LOOP_COUNT; loop++) {
      double busyShare = Math.min(1, computeDemand(nodeId, loop) * random.nextDouble(0.95, 1.05));
      var sample = new LoopLoad(busyShare, (double) node.sumShardWeights(loop));
      loads[nodeId][loop] = loads[nodeId][loop].addSample(sample, SAMPLE_SHARE);
    }
  }

  private NodeLoad getLoad(int nodeId) {
    return new NodeLoad(
        List.of(loads[nodeId]),
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(
                shard ->
                    new ShardLoad(
                        shard, loopIndexes[shard], leaderIds[shard] == nodeId, weights[shard]))
            .toList());
  }

  private double computeDemand(int nodeId, int loop) {
    double cost =
        IntStream.range(0, SHARD_COUNT)
            .filter(shard -> loopIndexes[shard] == loop)
            .mapToDouble(
                shard ->
                    (double) weights[shard]
                        * shardCostFactors[shard]
                        * (leaderIds[shard] == nodeId ? 2 : 1))
            .sum();
    double meanLoopWeight =
        (double) Arrays.stream(weights).sum() * (NODE_COUNT + 1) / NODE_COUNT / LOOP_COUNT;
    return nominalBusyShare * loopCostFactors[nodeId][loop] * cost / meanLoopWeight;
  }

  private double getMaxDemand() {
    return IntStream.range(0, NODE_COUNT * LOOP_COUNT)
        .mapToDouble(index -> computeDemand(index / LOOP_COUNT, index % LOOP_COUNT))
        .max()
        .orElseThrow();
  }
}
