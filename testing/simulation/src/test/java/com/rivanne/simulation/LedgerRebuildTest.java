package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.archive.DayCommands;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.ledger.SettledEpochResponse;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.recovery.AccessClient;
import com.rivanne.recovery.FutureWaiter;
import com.rivanne.recovery.MajorityRecovery;
import com.rivanne.recovery.RecoveryPlan;
import com.rivanne.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries of the ledger from survivors that have missed epochs with fills. */
class LedgerRebuildTest {
  private static final int LEDGER = ClusterConfig.LEDGER_GROUP_ID;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private Scenario scenario = new Scenario(1);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void shouldSettleMissedFillsAgainWithTheSameHashes(long seed) {
    scenario = new Scenario(seed);
    TradingCalendar lostCalendar = missTwoDays();

    MajorityRecovery recovery = scenario.createRecovery();
    recovery.executePlan(recovery.createPlan());

    checkRebuiltLedger(lostCalendar);
  }

  @Test
  void shouldSettleMissedBustsAgainWithTheSameHashes() {
    var busts = new BustOperator(scenario.run, scenario.cluster);
    stopSurvivors();
    busts.start();
    scenario.waitUntil(() -> scenario.liveStream.busts().size() >= 10);
    busts.stop();
    scenario.waitUntil(busts::isIdle);
    closeDay(1);
    TradingCalendar lostCalendar = loseMajority();

    MajorityRecovery recovery = scenario.createRecovery();
    recovery.executePlan(recovery.createPlan());

    checkRebuiltLedger(lostCalendar);
  }

  @Test
  void shouldServeNobodyAfterAnInterruptionAndContinueInTheNextRun() {
    TradingCalendar lostCalendar = missTwoDays();
    Runnable interruption =
        () -> {
          throw new CancellationException();
        };
    assertThatThrownBy(() -> recoverWithFault(lostCalendar, interruption))
        .isInstanceOf(CancellationException.class);
    scenario.getMembers(LEDGER).forEach(SimulatedNode::losePower);
    scenario.getMembers(LEDGER).forEach(SimulatedNode::restartProcess);
    scenario.runFor(Duration.ofSeconds(5));

    Duration timeout = Duration.ofSeconds(2);
    var command = new DayCommand(DayCommand.Type.CLOSE, 1, 0);
    List<CompletableFuture<?>> calls =
        List.of(
            new AccessClient(scenario.operator, timeout).readAccess(),
            new LedgerClient(scenario.operator, timeout).proposeCommand(command));
    scenario.waitUntil(() -> calls.stream().allMatch(CompletableFuture::isDone));
    assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(scenario.describeProblems())
        .anyMatch(problem -> problem.contains("repeat 'rivanne recover --accept-data-loss'"))
        .noneMatch(problem -> problem.contains("cannot reach the leader of the ledger"));

    RecoveryPlan plan = scenario.createRecovery().createPlan();
    assertThat(plan.continuesRebuild()).isTrue();
    scenario.createRecovery().executePlan(plan);
    checkRebuiltLedger(lostCalendar);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldConfirmNoEpochBelowOneThatOnlyTheLostReplicasSawSettle(boolean needsRebuild) {
    if (needsRebuild) {
      stopSurvivors();
    }
    scenario.runFor(Duration.ofSeconds(2));
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(5));
    stopSurvivors();
    scenario.runFor(Duration.ofSeconds(1));
    // Epochs without fills go on settling, and no shard hears of it.
    SimulatedNetwork network = scenario.run.simulator().getNetwork();
    for (SimulatedNode node : scenario.getMembers(LEDGER)) {
      scenario.cluster.getNodes().stream()
          .filter(peer -> peer.getRole() == Role.MATCHING)
          .forEach(peer -> network.blockTraffic(node.getId(), peer.getId()));
    }
    scenario.runFor(Duration.ofSeconds(1));
    long confirmedEpoch = scenario.awaitResult(readSettledEpoch()).settledEpoch();
    scenario.getMembers(LEDGER).subList(2, 5).forEach(SimulatedNode::wipeDisk);
    scenario.getMembers(LEDGER).forEach(SimulatedNode::restartProcess);
    scenario.runFor(Duration.ofSeconds(5));
    MajorityRecovery recovery = scenario.createRecovery();
    recovery.executePlan(recovery.createPlan());
    scenario.waitUntil(() -> hasLedgerPassed(0));
    // The partition keeps the epoch from settling again.
    assertThat(hasLedgerPassed(confirmedEpoch - 1)).isFalse();

    CompletableFuture<SettledEpochResponse> read = readSettledEpoch();
    scenario.runFor(Duration.ofSeconds(2));
    network.healPartitions();

    assertThat(scenario.awaitResult(read).settledEpoch()).isGreaterThanOrEqualTo(confirmedEpoch);
  }

  @Test
  void shouldContinueUnderAnotherLeader() {
    TradingCalendar lostCalendar = missTwoDays();

    recoverWithFault(
        lostCalendar,
        () -> {
          int leaderId = scenario.collectStatus().getLedger().findLeader().orElseThrow().id();
          scenario.getMembers(LEDGER).stream()
              .filter(node -> node.getId() == leaderId)
              .peek(SimulatedNode::losePower)
              .forEach(SimulatedNode::restartProcess);
        });

    checkRebuiltLedger(lostCalendar);
  }

  @Test
  void shouldRebuildTheDaysAfterAnArchivedOneThatTheSurvivorsHave() {
    scenario.runFor(Duration.ofSeconds(2));
    closeDay(1);
    scenario.runFor(Duration.ofSeconds(1));
    stopSurvivors();
    assertThat(scenario.archiveNextDay().isPassed()).isTrue();
    closeDay(2);
    TradingCalendar lostCalendar = loseMajority();

    MajorityRecovery recovery = scenario.createRecovery();
    recovery.executePlan(recovery.createPlan());

    checkRebuiltLedger(lostCalendar);
  }

  @Test
  void shouldRefuseALedgerThatMissedFillsOfAnArchivedDay() {
    stopSurvivors();
    scenario.runFor(Duration.ofSeconds(3));
    closeDay(1);
    assertThat(scenario.archiveNextDay().isPassed()).isTrue();
    loseMajority();

    assertThat(scenario.createRecovery().createPlan().refusals())
        .singleElement()
        .asString()
        .contains("but shards saw epoch");
  }

  /** Every shard changes its leader meanwhile, so its fills have several terms. */
  private TradingCalendar missTwoDays() {
    stopSurvivors();
    scenario.runFor(Duration.ofSeconds(3));
    closeDay(1);
    for (SimulatedNode node : scenario.getMembers(0)) {
      node.losePower();
      node.restartProcess();
      scenario.runFor(Duration.ofSeconds(3));
    }
    closeDay(2);
    return loseMajority();
  }

  private void stopSurvivors() {
    scenario.getMembers(LEDGER).subList(0, 2).forEach(SimulatedNode::losePower);
  }

  private TradingCalendar loseMajority() {
    scenario.runFor(Duration.ofSeconds(2));
    TradingCalendar calendar = readCalendar();
    scenario.wipeNodes(scenario.getMembers(LEDGER).subList(2, 5));
    return calendar;
  }

  /** Runs {@code fault} once the ledger is back at the epoch in which day 1 was asked to close. */
  private void recoverWithFault(TradingCalendar lostCalendar, Runnable fault) {
    RecoveryPlan plan = scenario.createRecovery().createPlan();
    long survivorEpoch = plan.survivors().getFirst().decodePosition().settledEpoch();
    var waiter =
        new FutureWaiter() {
          private boolean hasFailed;

          @Override
          public <T> T awaitResult(CompletableFuture<T> future) {
            T result = scenario.awaitResult(future);
            if (!hasFailed && hasLedgerPassed(survivorEpoch)) {
              hasFailed = true;
              assertThat(hasLedgerPassed(lostCalendar.getClosedDay(1).closeEpoch())).isFalse();
              fault.run();
            }
            return result;
          }
        };
    var session =
        new OperatorSession(scenario.cluster.getConfig(), scenario.operator.getEventLoop());
    new MajorityRecovery(session, waiter, TIMEOUT).executePlan(plan);
    assertThat(waiter.hasFailed).isTrue();
  }

  private boolean hasLedgerPassed(long epoch) {
    return scenario.getMembers(LEDGER).stream().allMatch(node -> node.hasPassedEpoch(epoch));
  }

  private CompletableFuture<SettledEpochResponse> readSettledEpoch() {
    return new LedgerClient(scenario.operator, TIMEOUT).readSettledEpoch();
  }

  private void checkRebuiltLedger(TradingCalendar lostCalendar) {
    scenario.reopenAfterRecovery(/* historyChanged= */ false);
    TradingCalendar calendar = readCalendar();
    assertThat(calendar.schedule()).isEqualTo(lostCalendar.schedule());
    assertThat(calendar.closedDays())
        .usingRecursiveComparison()
        .ignoringFields("requestTimeMs")
        .isEqualTo(lostCalendar.closedDays());
    assertThat(scenario.archiveNextDay().isPassed()).isTrue();
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(scenario.auditAndReadHistory().nets())
        .isNotEmpty()
        .isSubsetOf(scenario.liveStream.nets());
  }

  private void closeDay(int day) {
    var history = new ClusterHistory(scenario.operator, TIMEOUT);
    scenario.awaitResult(new DayCommands(history).closeDay(day, 0));
  }

  private TradingCalendar readCalendar() {
    return scenario
        .awaitResult(new LedgerClient(scenario.operator, TIMEOUT).readCalendar())
        .calendar();
  }
}
