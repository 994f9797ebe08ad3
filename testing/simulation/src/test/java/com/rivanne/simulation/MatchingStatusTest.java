package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MatchingStatusTest {
  @Test
  void shouldNameAMatchingNodeThatIsCutOffFromTheLedger() {
    Scenario scenario = new Scenario(1);
    SimulatedNode node = scenario.getMembers(0).getFirst();
    scenario.partitionNodes(List.of(node), scenario.cluster.getNodes(Role.LEDGER));
    scenario.runFor(Duration.ofSeconds(8));

    assertThat(scenario.describeProblems())
        .containsExactly(
            scenario.cluster.getConfig().getNodeName(node.getId())
                + " cannot reach the leader of the ledger");

    scenario.run.simulator().getNetwork().healPartitions();
    scenario.waitUntil(() -> scenario.describeProblems().isEmpty());
  }

  @Test
  void shouldNameShardsWhoseTimeIsAheadOfTheClocks() {
    Scenario scenario = new Scenario(1);
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(3));
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(node -> node.getHost().setWallClockError(Duration.ofHours(-1)));
    scenario.runFor(Duration.ofSeconds(3));

    assertThat(scenario.collectStatus().describeAllProblems())
        .singleElement()
        .asString()
        .startsWith("the time of shards 0-")
        .endsWith("-Drivanne.trustClocks=true");
    assertThat(scenario.describeProblems()).as("problems for whose end 'up' waits").isEmpty();

    nodes.forEach(node -> node.getHost().setWallClockError(Duration.ZERO));
    scenario.waitUntil(() -> scenario.collectStatus().describeAllProblems().isEmpty());
  }
}
