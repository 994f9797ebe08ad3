package com.rivanne.simulation;

import com.rivanne.cluster.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Moves of shard 0 that overtake and reverse each other, as clients that never retry see them. */
class MoveUnderLoadTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("move.seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldFailNoOrder(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.cluster.addMatchingNode(1);
    scenario.cluster.addMatchingNode(2);
    publishConfig(scenario);
    scenario.waitUntilUp();
    var orders = new OrderStream(scenario, 2, Duration.ofMillis(5));

    for (int moveCount = 0; moveCount < 20; moveCount++) {
      List<Integer> replicaIds = new ArrayList<>(scenario.cluster.getConfig().getReplicaNodeIds(0));
      List<Integer> freeIds =
          scenario.cluster.getNodes(Role.MATCHING).stream()
              .map(SimulatedNode::getId)
              .filter(nodeId -> !replicaIds.contains(nodeId))
              .toList();
      replicaIds.set(scenario.choices.drawInt(0, 2), scenario.choices.pickOne(freeIds));
      scenario.cluster.placeShard(0, replicaIds);
      publishConfig(scenario);
      scenario.runFor(scenario.choices.drawDuration(100, 2000));
    }
    scenario.waitUntil(() -> scenario.collectStatus().getMovingShards().isEmpty());
    scenario.runFor(Duration.ofSeconds(1));

    orders.assertAllFinalWithin(Duration.ofSeconds(2), 1000);
  }

  private static void publishConfig(Scenario scenario) {
    scenario.cluster.getNodes().forEach(node -> node.updateConfig(scenario.cluster.getConfig()));
  }
}
