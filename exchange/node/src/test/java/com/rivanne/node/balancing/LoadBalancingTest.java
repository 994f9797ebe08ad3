package com.rivanne.node.balancing;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.replication.host.ReplicaLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Feeds the meter and the planners with noisy Zipf traffic on 64 shards and 5 loops. */
class LoadBalancingTest {
  private static final int SHARD_COUNT = 64;
  private static final int LOOP_COUNT = 5;
  private static final List<LoopLoad> IDLE_LOOPS =
      Collections.nCopies(LOOP_COUNT, new LoopLoad(0, 0));

  private final SplittableRandom random = new SplittableRandom(1);
  private final LoadMeter meter = new LoadMeter(1000);
  private final double[] rates =
      IntStream.range(0, SHARD_COUNT).mapToDouble(shard -> 1e6 / (shard + 2)).toArray();
  private final long[] appendedBytes = new long[SHARD_COUNT];
  private final int[] loopIndexes =
      IntStream.range(0, SHARD_COUNT).map(shard -> shard % LOOP_COUNT).toArray();
  private long windowNs = 200_000_000;
  private long nowNs;

  @Test
  void shouldEqualizeLoopsAndThenStayStillDespiteNoise() {
    assertThat(getMaxLoopShare()).isGreaterThan(0.26);

    runWindows(50);

    assertThat(getMaxLoopShare()).isLessThan(0.23);
    assertThat(runWindows(1000)).isZero();
  }

  @Test
  void shouldLeaveCapacityForTheLeaderOfALargeShard() {
    runWindows(50);

    double loopRate =
        IntStream.range(0, SHARD_COUNT)
            .filter(shard -> loopIndexes[shard] == loopIndexes[0])
            .mapToDouble(shard -> rates[shard])
            .sum();
    assertThat(loopRate / Arrays.stream(rates).sum()).isLessThan(0.9 / LOOP_COUNT);
  }

  @Test
  void shouldGiveANewlyHotShardItsOwnLoopWithinASecond() {
    runWindows(50);
    rates[63] = Arrays.stream(rates).sum() / 2;

    runWindows(4);

    assertThat(loopIndexes).containsOnlyOnce(loopIndexes[63]);
  }

  @Test
  void shouldEqualizeTheOtherLoopsBesideAHotShard() {
    rates[63] = Arrays.stream(rates).sum();
    Arrays.setAll(loopIndexes, shard -> shard == 63 ? 0 : 1);

    runWindows(50);

    assertThat(IntStream.range(1, LOOP_COUNT).mapToDouble(loop -> getShare(loopIndexes, loop)))
        .allMatch(share -> share < 0.15);
  }

  @Test
  void shouldActWithinThreeShortWindowsOnlyOnASteepSurge() {
    windowNs = 40_000_000;
    runWindows(250);
    double usualRate = rates[63];
    double totalRate = Arrays.stream(rates).sum();

    rates[63] = totalRate / 7;
    assertThat(runWindows(5)).isZero();
    rates[63] = usualRate;
    runWindows(1);
    rates[63] = totalRate / 2;
    runWindows(3);

    assertThat(loopIndexes).containsOnlyOnce(loopIndexes[63]);
  }

  @Test
  void shouldActOnASurgeThatStallsInterrupt() {
    windowNs = 20_000_000;
    runWindows(500);
    double totalRate = Arrays.stream(rates).sum();

    for (int window = 0; window < 5; window++) {
      rates[63] = window % 2 == 0 ? totalRate : 0;
      runWindows(1);
    }

    assertThat(loopIndexes).containsOnlyOnce(loopIndexes[63]);
  }

  @Test
  void shouldIgnoreAMicroburstAndAStepOfTheTotalRate() {
    runWindows(50);
    double usualRate = rates[63];

    rates[63] = Arrays.stream(rates).sum() / 4;
    int moveCount = runWindows(1);
    rates[63] = usualRate;
    Arrays.setAll(rates, shard -> 10 * rates[shard]);

    assertThat(moveCount + runWindows(50)).isZero();
  }

  @Test
  void shouldNotMistakeAReleasedQueueForNews() {
    windowNs = 20_000_000;
    runWindows(500);
    int moveCount = 0;

    for (int shard = 4; shard < 12; shard++) {
      double usualRate = rates[shard];
      rates[shard] = 0;
      moveCount += runWindows(40);
      rates[shard] = 11 * usualRate;
      moveCount += runWindows(4);
      rates[shard] = usualRate;
    }

    assertThat(moveCount).isLessThan(8);
    assertThat(getMaxLoopShare()).isLessThan(0.24);
  }

  @Test
  void shouldNotMistakeAStallOfOtherLoopsForNews() {
    windowNs = 20_000_000;
    runWindows(500);
    double[] usualRates = rates.clone();

    Arrays.setAll(rates, shard -> loopIndexes[shard] == loopIndexes[1] ? rates[shard] : 0);
    int moveCount = runWindows(5);
    Arrays.setAll(rates, shard -> usualRates[shard]);

    assertThat(moveCount + runWindows(50)).isZero();
  }

  @Test
  void shouldReturnTheLoopOfAShortSurgeWithinASecond() {
    windowNs = 20_000_000;
    runWindows(500);
    double usualRate = rates[63];
    rates[63] = Arrays.stream(rates).sum();
    runWindows(4);
    assertThat(loopIndexes).containsOnlyOnce(loopIndexes[63]);

    rates[63] = usualRate;
    runWindows(50);

    assertThat(getMaxLoopShare()).isLessThan(0.24);
  }

  @Test
  void shouldSpreadLeadersWhateverScaleEachNodeMeasures() {
    runWindows(50);
    int[] leaderIds = new int[SHARD_COUNT];
    int transferCount = 0;

    for (int step = 0; step < 600; step++) {
      Map<Integer, NodeLoad> nodes = new TreeMap<>();
      IntStream.range(0, 3).forEach(nodeId -> nodes.put(nodeId, createNodeLoad(nodeId, leaderIds)));
      var transfer = LeaderPlanner.findTransfer(nodes.remove(step % 3), nodes, _ -> true);
      if (transfer.isPresent()) {
        leaderIds[transfer.get().shard()] = transfer.get().targetNodeId();
        transferCount++;
      }
    }

    assertThat(transferCount).isLessThan(SHARD_COUNT);
    // With all leaders on node 0, its heaviest loop had over 0.4 of the total rate as its weight.
    assertThat(IntStream.range(0, 3))
        .allSatisfy(
            nodeId -> {
              NodeLoad node = createNodeLoad(nodeId, leaderIds);
              double totalRate = (nodeId + 1) * Arrays.stream(rates).sum();
              assertThat(node.shards())
                  .allMatch(load -> node.sumShardWeights(load.loopIndex()) < 0.36 * totalRate);
            });
  }

  @Test
  void shouldReturnLeadersToARestartedNodeGradually() {
    runWindows(50);
    int[] leaderIds = new int[SHARD_COUNT];
    var slowStart = new LeaderSlowStart();
    List<Double> sharesByInterval = new ArrayList<>();
    for (int interval = 0; interval < 200; interval++) {
      Map<Integer, NodeLoad> peers = Map.of(1, createNodeLoad(1, leaderIds));
      slowStart.raiseLimits(peers);
      LeaderPlanner.findTransfer(createNodeLoad(0, leaderIds), peers, slowStart::allowsTransfer)
          .ifPresent(transfer -> leaderIds[transfer.shard()] = transfer.targetNodeId());
      sharesByInterval.add(createNodeLoad(1, leaderIds).computeShare(ShardLoad::leading));
    }

    assertThat(sharesByInterval.get(10)).isBetween(0.02, 0.05);
    assertThat(sharesByInterval.getLast()).isBetween(0.4, 0.6);
  }

  private NodeLoad createNodeLoad(int nodeId, int[] leaderIds) {
    return new NodeLoad(
        IDLE_LOOPS,
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(
                shard ->
                    new ShardLoad(
                        shard,
                        loopIndexes[shard],
                        leaderIds[shard] == nodeId,
                        Math.round((nodeId + 1) * rates[shard])))
            .toList());
  }

  /** Returns the number of moves. */
  private int runWindows(int windowCount) {
    int moveCount = 0;
    for (int window = 0; window < windowCount; window++) {
      List<ReplicaLoad> samples = new ArrayList<>();
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        appendedBytes[shard] += Math.round(rates[shard] * random.nextDouble(0.8, 1.2));
        samples.add(new ReplicaLoad(shard, loopIndexes[shard], false, true, appendedBytes[shard]));
      }
      if (nowNs == 0) {
        meter.reset(samples, nowNs);
      }
      nowNs += windowNs;
      meter.addSample(samples, nowNs);
      for (ShardLoad load :
          LoopPlanner.assignLoops(new NodeLoad(IDLE_LOOPS, meter.getLoads(samples)), List.of())
              .shards()) {
        moveCount += loopIndexes[load.shard()] == load.loopIndex() ? 0 : 1;
        loopIndexes[load.shard()] = load.loopIndex();
      }
    }
    return moveCount;
  }

  private double getMaxLoopShare() {
    return IntStream.range(0, LOOP_COUNT)
        .mapToDouble(loop -> getShare(loopIndexes, loop))
        .max()
        .orElseThrow();
  }

  private double getShare(int[] ownersByShard, int owner) {
    return IntStream.range(0, SHARD_COUNT)
            .filter(shard -> ownersByShard[shard] == owner)
            .mapToDouble(shard -> rates[shard])
            .sum()
        / Arrays.stream(rates).sum();
  }
}
