package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.operator.OperatorException;
import com.rivanne.recovery.MajorityRecovery;
import com.rivanne.recovery.RecoveryPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One run of {@code recover} suffices although its survivor is cut off for a while. */
class ForcedLeaderPartitionTest {
  private static final int LEDGER = ClusterConfig.LEDGER_GROUP_ID;

  static Stream<Arguments> listPartitionTimes() {
    return Stream.of(0, LEDGER)
        .flatMap(
            groupId ->
                IntStream.of(0, 20, 40, 60, 80, 120, 160, 240)
                    .mapToObj(delayMs -> Arguments.of(groupId, delayMs)));
  }

  /** With two replicas down, the shard no longer counts as lost, so the next plan is empty. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6, 9})
  void shouldNotSucceedWhileAPlannedShardHasNoLeader(int secondFailureSeconds) {
    Scenario scenario = new Scenario(1);
    List<SimulatedNode> members = scenario.getMembers(0);
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(5));
    scenario.wipeNodes(members.subList(1, 3));
    MajorityRecovery recovery = scenario.createRecovery();
    MajorityRecovery.PlanCheck faults =
        plan -> {
          if (!plan.refusals().isEmpty()) {
            throw new OperatorException(plan.refusals().toString());
          }
          scenario.partitionNodes(members.subList(0, 1), members.subList(1, 3));
          scenario.run.schedule(Duration.ofMillis(800), members.get(0)::losePower);
          scenario.run.schedule(
              Duration.ofSeconds(secondFailureSeconds), members.get(1)::losePower);
        };

    assertThatThrownBy(() -> recovery.recoverGroups(faults)).isInstanceOf(OperatorException.class);
  }

  @ParameterizedTest
  @MethodSource("listPartitionTimes")
  void shouldCompleteTheRecovery(int groupId, int delayMs) throws IOException {
    Scenario scenario = new Scenario(1 + delayMs);
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(5));
    List<SimulatedNode> members = scenario.getMembers(groupId);
    List<SimulatedNode> lost = members.subList(1, members.size());
    scenario.wipeNodes(lost);
    List<RecoveryPlan> plans = new ArrayList<>();

    scenario
        .createRecovery()
        .recoverGroups(
            plan -> {
              if (plans.isEmpty()) {
                Duration delay = Duration.ofMillis(delayMs);
                scenario.run.schedule(
                    delay, () -> scenario.partitionNodes(members.subList(0, 1), lost));
                scenario.run.schedule(
                    delay.plusSeconds(3), scenario.run.simulator().getNetwork()::healPartitions);
              }
              plans.add(plan);
            });

    scenario.runFor(Duration.ofSeconds(4));
    scenario.reopenAfterRecovery(/* historyChanged= */ groupId != LEDGER);
    long epoch = scenario.cluster.getSettledEpoch();
    scenario.waitUntil(() -> scenario.cluster.getSettledEpoch() > epoch);
    assertThat(scenario.auditAndReadHistory().reports())
        .isNotEmpty()
        .containsAll(scenario.liveStream.reports());
  }
}
