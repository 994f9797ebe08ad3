package com.rivanne.deployment.planning;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardPlacementTest {
  private static final int SHARD_COUNT = 64;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 8})
  void shouldSpreadReplicasAndLeadersForEveryNodeCount(int loopCount) {
    for (int nodeCount = 3; nodeCount <= 3 * SHARD_COUNT; nodeCount++) {
      List<List<Integer>> shards = ShardPlacement.assignReplicas(SHARD_COUNT, nodeCount, loopCount);
      int[] leaderCounts = new int[nodeCount];
      int[] replicaCounts = new int[nodeCount];
      int[][] replicaCountsByLoop = new int[loopCount][nodeCount];
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        assertThat(shards.get(shard)).hasSize(3).doesNotHaveDuplicates();
        leaderCounts[shards.get(shard).getFirst()]++;
        for (int nodeId : shards.get(shard)) {
          replicaCounts[nodeId]++;
          replicaCountsByLoop[shard % loopCount][nodeId]++;
        }
      }
      assertThat(getSpread(replicaCounts)).isLessThanOrEqualTo(1);
      assertThat(getSpread(leaderCounts)).as("%d nodes", nodeCount).isLessThanOrEqualTo(1);
      assertThat(Arrays.stream(replicaCountsByLoop)).allMatch(counts -> getSpread(counts) <= 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6, 8})
  void shouldSplitTheShardsOfEachLeaderBetweenTwoFirstFollowers(int nodeCount) {
    List<List<Integer>> shards = ShardPlacement.assignReplicas(SHARD_COUNT, nodeCount, 5);

    for (var ledShards : shards.stream().collect(groupingBy(List::getFirst)).values()) {
      var shardCounts = ledShards.stream().collect(groupingBy(ids -> ids.get(1), counting()));
      assertThat(shardCounts.values()).allMatch(count -> count <= (ledShards.size() + 1) / 2);
    }
  }

  private static int getSpread(int[] counts) {
    IntSummaryStatistics statistics = Arrays.stream(counts).summaryStatistics();
    return statistics.getMax() - statistics.getMin();
  }
}
