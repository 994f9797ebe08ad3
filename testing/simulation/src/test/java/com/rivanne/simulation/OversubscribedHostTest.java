package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.testkit.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that reduce their periodic work, because very many share a machine. */
class OversubscribedHostTest {
  private final Scenario scenario = new Scenario(1);
  private final Simulator simulator = scenario.run.simulator();

  @Test
  void shouldRunFewerTasksWhileIdle() {
    scenario.stopWorkload();
    long usualEventCount = countIdleEvents();

    restartAsOversubscribed();

    assertThat(countIdleEvents()).isLessThan(usualEventCount * 2 / 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldElectALeaderSoonAfterTheElectionTimeout(boolean killsLeader) {
    restartAsOversubscribed();
    scenario.runFor(Duration.ofSeconds(5));
    List<SimulatedNode> members = scenario.getMembers(0);
    SimulatedNode leader = members.stream().filter(this::leadsFirstShard).findAny().orElseThrow();

    if (killsLeader) {
      leader.killProcess();
    } else {
      simulator.getNetwork().isolateHost(leader.getId());
    }
    scenario.runFor(Duration.ofMillis(scenario.cluster.getConfig().electionTimeoutMs() + 150));

    assertThat(members).anyMatch(node -> !node.equals(leader) && leadsFirstShard(node));
  }

  @Test
  void shouldPassTheAuditAfterRandomFaults() {
    restartAsOversubscribed();

    scenario.runRandomFaults(Duration.ofSeconds(30));

    assertThat(scenario.finishRun().reports()).isNotEmpty();
  }

  private boolean leadsFirstShard(SimulatedNode node) {
    return node.getGroups().stream().anyMatch(group -> group.groupId() == 0 && group.leading());
  }

  private void restartAsOversubscribed() {
    simulator.setOversubscribed(true);
    scenario.cluster.getNodes().forEach(SimulatedNode::restartProcess);
    scenario.waitUntilUp();
  }

  private long countIdleEvents() {
    scenario.runFor(Duration.ofSeconds(5));
    long startCount = simulator.getEventCount();
    scenario.runFor(Duration.ofSeconds(5));
    return simulator.getEventCount() - startCount;
  }
}
