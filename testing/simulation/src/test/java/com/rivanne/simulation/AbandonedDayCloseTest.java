package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.ledger.CalendarResponse;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.protocol.CancelCause;
import com.rivanne.recovery.RecoveryPlan;
import com.rivanne.settlement.ShardEpochs;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The ledger's majority is lost with a day close that only a deposed shard leader received in time.
 */
class AbandonedDayCloseTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @Test
  void shouldCloseNoShardOnAScheduleThatTheLedgerHasLost() {
    assertThat(runSeeds(scenario -> abandonDayClose(scenario, Duration.ofSeconds(4)))).isPositive();
  }

  @Test
  void shouldCloseNoShardOnACutThatArrivesJustAfterAnImmediateRecovery() {
    assertThat(runSeeds(scenario -> abandonDayClose(scenario, Duration.ZERO))).isPositive();
  }

  @Test
  void shouldNotExecuteAPlanThatADelayedCutHasOutdated() {
    assertThat(runSeeds(AbandonedDayCloseTest::deliverCutAfterPlan)).isPositive();
  }

  private static long runSeeds(Predicate<Scenario> script) {
    return LongStream.rangeClosed(1, 7)
        .parallel()
        .filter(seed -> script.test(new Scenario(seed)))
        .count();
  }

  /** Returns whether the plan had no refusal before the cut arrived. */
  private static boolean deliverCutAfterPlan(Scenario scenario) {
    RecoveryPlan plan = loseLedgerAndCreatePlan(scenario, Duration.ZERO);
    if (!plan.refusals().isEmpty()) {
      return false;
    }
    scenario.run.simulator().getNetwork().healPartitions();
    scenario.runFor(Duration.ofMillis(300));
    assertThatThrownBy(() -> scenario.createRecovery().executePlan(plan))
        .hasMessageContaining("run 'rivanne recover' again");
    return true;
  }

  private static RecoveryPlan loseLedgerAndCreatePlan(Scenario scenario, Duration downtime) {
    List<SimulatedNode> isolated = scenario.getMembers(0).subList(0, 1);
    List<SimulatedNode> others = subtract(scenario.cluster.getNodes(Role.MATCHING), isolated);
    scenario.partitionNodes(isolated, others);
    scenario.runFor(Duration.ofSeconds(3));
    announceCloseAndLoseMajority(scenario, others);
    scenario.runFor(downtime);
    scenario.waitUntil(() -> scenario.collectStatus().getLedger().isMajorityLost());
    return scenario.createRecovery().createPlan();
  }

  /** Returns whether the ledger was recovered without the close. */
  private static boolean abandonDayClose(Scenario scenario, Duration downtime) {
    RecoveryPlan plan = loseLedgerAndCreatePlan(scenario, downtime);
    if (!plan.refusals().isEmpty()) {
      return false;
    }
    scenario.createRecovery().executePlan(plan);
    // This also delivers the delayed cuts of the lost leader.
    scenario.run.simulator().getNetwork().healPartitions();
    scenario.reopenAfterRecovery(/* historyChanged= */ false);
    scenario.runFor(Duration.ofSeconds(25));

    var ledger = new ClusterHistory(openSession(scenario), TIMEOUT).getLedger();
    assertThat(scenario.awaitResult(ledger.readCalendar()).calendar().getOpenDay()).isOne();
    assertThat(scenario.liveStream.reports())
        .filteredOn(report -> report.cancelCause() == CancelCause.DAY_CLOSED)
        .isEmpty();
    return true;
  }

  /** Keeps the cut that announces the close from {@code uninformed}. */
  private static void announceCloseAndLoseMajority(
      Scenario scenario, List<SimulatedNode> uninformed) {
    List<SimulatedNode> members = scenario.getMembers(ClusterConfig.LEDGER_GROUP_ID);
    List<SimulatedNode> survivors =
        members.stream().filter(node -> !node.isLeading()).limit(2).toList();
    List<SimulatedNode> lost = subtract(members, survivors);
    var ledger = new ClusterHistory(openSession(scenario), Duration.ofMillis(600)).getLedger();
    // The survivors must have every epoch but the one that publishes the close.
    long epoch = scenario.awaitResult(ledger.readCalendar()).head().settledEpoch();
    pollCalendar(scenario, ledger, response -> response.head().settledEpoch() > epoch);
    scenario.runFor(Duration.ofMillis(10));

    survivors.forEach(SimulatedNode::losePower);
    var _ = ledger.proposeCommand(new DayCommand(DayCommand.Type.CLOSE, 1, 0));
    // The first epoch that settles after the command publishes the close.
    pollCalendar(
        scenario,
        ledger,
        response ->
            response.calendar().isClosing()
                && response.head().settledEpoch() + ShardEpochs.MAX_LAG_EPOCHS
                    >= response.calendar().schedule().closeEpoch());
    scenario.partitionNodes(members, uninformed);
    scenario.runFor(Duration.ofMillis(500));
    lost.forEach(SimulatedNode::losePower);
    scenario.runFor(Duration.ofSeconds(1));
    lost.forEach(SimulatedNode::wipeDisk);
    members.forEach(SimulatedNode::restartProcess);
  }

  private static void pollCalendar(
      Scenario scenario, LedgerClient ledger, Predicate<CalendarResponse> condition) {
    while (!condition.test(scenario.awaitResult(ledger.readCalendar()))) {
      scenario.runFor(Duration.ofMillis(1));
    }
  }

  private static OperatorSession openSession(Scenario scenario) {
    return new OperatorSession(scenario.cluster.getConfig(), scenario.operator.getEventLoop());
  }

  private static List<SimulatedNode> subtract(
      List<SimulatedNode> nodes, List<SimulatedNode> excluded) {
    return nodes.stream().filter(node -> !excluded.contains(node)).toList();
  }
}
