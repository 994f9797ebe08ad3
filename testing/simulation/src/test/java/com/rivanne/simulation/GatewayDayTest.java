package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.archive.DayCommands;
import com.rivanne.cluster.Role;
import com.rivanne.operator.read.ClusterHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Gateways learn of a day close later than the ledger. */
class GatewayDayTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Scenario scenario = new Scenario(1);
  private final List<SimulatedNode> gateways = scenario.cluster.getNodes(Role.GATEWAY);
  private final DayCommands commands =
      new DayCommands(new ClusterHistory(scenario.operator, TIMEOUT));

  @Test
  void shouldConfirmDayOnlyOnceGatewayHasAnnouncedIt() {
    SimulatedNode isolated = gateways.getFirst();
    scenario.partitionNodes(List.of(isolated), scenario.cluster.getNodes(Role.MATCHING));
    scenario.awaitResult(commands.closeDay(1, 0));

    assertThat(scenario.awaitResult(commands.awaitGateways(1))).containsExactly(isolated.getName());

    var confirmation = commands.awaitGateways(1);
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(confirmation).isNotDone();
    scenario.run.simulator().getNetwork().healPartitions();
    assertThat(scenario.awaitResult(confirmation)).isEmpty();
    for (SimulatedNode gateway : gateways) {
      assertThat(scenario.tryLogon(gateway, TIMEOUT).orElseThrow().tradingDay()).isEqualTo(2);
    }
  }
}
