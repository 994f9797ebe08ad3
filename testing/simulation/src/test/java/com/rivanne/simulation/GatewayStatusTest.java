package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatewayStatusTest {
  @Test
  void shouldNameGatewaysThatAreCutOffFromTheLedger() {
    Scenario scenario = new Scenario(1);
    List<SimulatedNode> gateways = scenario.cluster.getNodes(Role.GATEWAY);

    scenario.partitionNodes(gateways, scenario.cluster.getNodes(Role.LEDGER));
    scenario.runFor(Duration.ofSeconds(8));

    assertThat(scenario.describeProblems())
        .filteredOn(line -> line.endsWith("cannot reach the leader of the ledger"))
        .hasSameSizeAs(gateways);
    scenario.run.simulator().getNetwork().healPartitions();
    scenario.runFor(Duration.ofSeconds(20));
    assertThat(scenario.describeProblems()).isEmpty();
  }
}
