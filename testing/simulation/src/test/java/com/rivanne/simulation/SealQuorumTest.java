package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Settlement while the ledger reaches only some replicas of a shard that keeps its majority. */
class SealQuorumTest {
  private final Scenario scenario = new Scenario(1);

  @Test
  void shouldSettleWhileTheLedgerReachesTwoReplicas() {
    assertSettlesWithoutFollowers(1);
  }

  @Test
  void shouldSettleWhileTheLedgerReachesOnlyTheLeader() {
    assertSettlesWithoutFollowers(2);
  }

  private void assertSettlesWithoutFollowers(int followerCount) {
    int leaderId = scenario.collectStatus().getGroup(0).findLeader().orElseThrow().id();
    List<SimulatedNode> followers =
        scenario.getMembers(0).stream()
            .filter(node -> node.getId() != leaderId)
            .limit(followerCount)
            .toList();
    scenario.partitionNodes(scenario.cluster.getNodes(Role.LEDGER), followers);
    scenario.runFor(Duration.ofSeconds(5));
    long settledEpoch = scenario.collectStatus().getSettledEpoch();

    scenario.runFor(Duration.ofSeconds(10));

    assertThat(scenario.collectStatus().getSettledEpoch()).isGreaterThan(settledEpoch);
  }
}
