package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The loss of one matching node, two ledger nodes and a gateway. The limits are in virtual time.
 */
class ZoneLossTest {
  private static final Duration FAILOVER_TIME = Duration.ofSeconds(5);
  private static final Duration OUTAGE = Duration.ofSeconds(15);
  private static final long EPOCHS_PER_SECOND = 10;

  private final Scenario scenario = new Scenario(1);

  @ParameterizedTest
  @CsvSource({
    "ZONE_POWER_LOSS, 0",
    "ZONE_POWER_LOSS, 1",
    "ZONE_PAUSE, 0",
    "ZONE_PAUSE, 1",
    "ZONE_ISOLATION, 0",
    "ZONE_ISOLATION, 1"
  })
  void shouldTradeAndSettleWithoutAZone(Fault fault, int zoneIndex) {
    List<SimulatedNode> zone =
        scenario.cluster.listZoneNodes(scenario.cluster.getNodes(Role.MATCHING).get(zoneIndex));
    assertThat(zone)
        .map(SimulatedNode::getRole)
        .containsExactly(Role.MATCHING, Role.LEDGER, Role.LEDGER, Role.GATEWAY);

    Runnable repair = new FaultInjector(scenario.run, scenario.cluster).failZone(fault, zone);
    scenario.runFor(FAILOVER_TIME);
    long startEpoch = scenario.cluster.getSettledEpoch();
    int netCount = scenario.liveStream.nets().size();
    scenario.runFor(OUTAGE);

    assertThat(scenario.cluster.getSettledEpoch() - startEpoch)
        .isGreaterThan(EPOCHS_PER_SECOND * (OUTAGE.toSeconds() - 1));
    assertThat(scenario.liveStream.nets()).hasSizeGreaterThan(netCount);
    repair.run();
    scenario.finishRun();
  }
}
