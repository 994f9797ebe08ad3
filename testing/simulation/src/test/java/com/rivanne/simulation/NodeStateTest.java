package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.Role;
import com.rivanne.operator.status.NodeReport.State;
import com.rivanne.operator.status.ReadinessCollector;
import com.rivanne.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NodeStateTest {
  @ParameterizedTest
  @EnumSource(names = {"MATCHING", "LEDGER"})
  void shouldNameEachNodeWhileItIsCutOffFromItsPeers(Role role) {
    Scenario scenario = new Scenario(1);
    SimulatedNetwork network = scenario.run.simulator().getNetwork();
    for (SimulatedNode node : scenario.cluster.getNodes(role)) {
      if (node.getLatestGroups().isEmpty()) {
        continue;
      }
      for (SimulatedNode peer : scenario.cluster.getNodes(role)) {
        if (peer != node) {
          network.blockTraffic(node.getId(), peer.getId());
          network.blockTraffic(peer.getId(), node.getId());
        }
      }
      scenario.runFor(Duration.ofSeconds(3));

      for (int sampleCount = 0; sampleCount < 20; sampleCount++) {
        assertThat(scenario.describeProblems())
            .anyMatch(line -> line.startsWith(node.getName() + " cannot reach the leader of"));
        scenario.runFor(Duration.ofMillis(170));
      }
      network.healPartitions();
      scenario.waitUntil(() -> scenario.describeProblems().isEmpty());
    }
  }

  @Test
  void shouldNotCallAWipedVoterReadyWhoseShardsAreMovingAway() {
    Scenario scenario =
        LongStream.rangeClosed(1, 20)
            .mapToObj(Scenario::new)
            .filter(candidate -> candidate.cluster.getNodes(Role.MATCHING).size() == 4)
            .findFirst()
            .orElseThrow();
    SimulatedNode voter = scenario.getMembers(0).getLast();
    List<SimulatedNode> peers = new ArrayList<>(scenario.cluster.getNodes(Role.MATCHING));
    peers.remove(voter);
    ClusterConfig config = scenario.cluster.getConfig();
    // Only the wiped node has the configuration that drains it, and it hears from no peer.
    voter.updateConfig(
        config.withTopology(
            1,
            config.nodes(),
            Collections.nCopies(
                config.getShardCount(), peers.stream().map(SimulatedNode::getId).toList())));
    voter.wipeDisk();
    SimulatedNetwork network = scenario.run.simulator().getNetwork();
    peers.forEach(peer -> network.blockTraffic(peer.getId(), voter.getId()));
    voter.restartProcess();
    scenario.runFor(Duration.ofSeconds(2));
    var readiness =
        new ReadinessCollector(
            config.getNode(voter.getId()), scenario.operator, Duration.ofSeconds(1));

    assertThat(voter.getLatestGroups()).isEmpty();
    assertThat(scenario.collectStatus().getNodes().get(voter.getId()).getState())
        .isEqualTo(State.RECOVERING);
    assertThat(scenario.awaitResult(readiness.collectReport()).getState())
        .isEqualTo(State.RECOVERING);

    network.healPartitions();
    scenario.waitUntil(
        () -> scenario.awaitResult(readiness.collectReport()).getState() == State.UP);
    assertThat(voter.getLatestGroups()).isNotEmpty();
  }
}
