package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.cluster.ledger.CreditResponse;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.recovery.MajorityRecovery;
import com.rivanne.recovery.RecoveryPlan;
import com.rivanne.simulation.check.CreditChecker;
import com.rivanne.simulation.history.CreditPeriod;
import com.rivanne.simulation.history.Restriction.Period;
import com.rivanne.simulation.history.Subscription;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CreditRecoveryTest {
  private static final int SEED_COUNT = 6;
  // Refuses no order, so that the workload keeps changing the exposures.
  private static final long LIMIT = 1L << 50;

  @ParameterizedTest
  @ValueSource(ints = {0, ClusterConfig.LEDGER_GROUP_ID})
  void shouldCountTheExposuresOfTheRecoveredHistory(int groupId) {
    assertThat(
            LongStream.rangeClosed(1, SEED_COUNT)
                .filter(seed -> recoverAndCompare(seed, groupId))
                .count())
        .isPositive();
  }

  /** Returns false if the survivors lack settled fills, so that there is no recovery. */
  private static boolean recoverAndCompare(long seed, int groupId) {
    Scenario scenario = new Scenario(seed);
    ClusterConfig config = scenario.cluster.getConfig();
    FirmSet firms = FirmSet.ofRange(1, config.firmCount());
    var venue = new VenueControls(scenario.operator, Duration.ofSeconds(30));
    scenario.awaitResult(
        venue.setCreditLimits(new SetCreditLimits(firms, LIMIT, LIMIT, 0, config.getShardCount())));
    List<SimulatedNode> members = scenario.getMembers(groupId);
    List<SimulatedNode> lost = members.subList(members.size() / 2, members.size());
    scenario.partitionNodes(members.subList(0, members.size() / 2), lost);
    scenario.runFor(scenario.choices.drawDuration(1, 500));
    scenario.wipeNodes(lost);
    MajorityRecovery recovery = scenario.createRecovery();
    RecoveryPlan plan = recovery.createPlan();
    if (!plan.refusals().isEmpty()) {
      return false;
    }

    recovery.executePlan(plan);
    scenario.reopenAfterRecovery(groupId != ClusterConfig.LEDGER_GROUP_ID);
    Subscription history = scenario.finishRun();

    var always = new Period(0, Long.MAX_VALUE);
    Map<Integer, FirmExposure> expected =
        new CreditChecker(history, List.of())
            .computeExposures(
                List.of(new CreditPeriod(firms, LIMIT, LIMIT, 0, 0, always, always)),
                config.firmCount());
    assertThat(
            scenario.awaitResult(venue.createCreditClient().readUsage(firms, 0)).rows().stream()
                .collect(Collectors.toMap(CreditResponse.Row::firm, CreditResponse.Row::exposure)))
        .as("seed " + seed)
        .isEqualTo(expected);
    return true;
  }
}
