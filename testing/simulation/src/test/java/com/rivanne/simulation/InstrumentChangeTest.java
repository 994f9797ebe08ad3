package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.archive.DayCommands;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.ChangeRecord.State;
import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.InstrumentChange.Delisting;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.cluster.control.InstrumentChange.TickChange;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.ledger.SettledEpochResponse;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.change.ChangeClient;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.recovery.MajorityRecovery;
import com.rivanne.simulation.check.ChangeChecker;
import com.rivanne.simulation.check.SettlementChecker;
import com.rivanne.simulation.history.Net;
import com.rivanne.simulation.history.Subscription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tick changes, splits and delistings under load and faults, against a model of their effects. */
class InstrumentChangeTest {
  private static final int LEDGER = ClusterConfig.LEDGER_GROUP_ID;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final List<ChangeRecord> confirmedRecords = new ArrayList<>();
  private Scenario scenario;
  private ChangeClient client;
  private ClusterHistory history;
  private int openDay = 1;
  private int changeCount;
  private boolean stopped;
  private boolean idle;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("rivanne.changeSeeds", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldApplyEachChangeOnceUnderFaults(long seed) {
    startScenario(seed);
    submitChanges(3);
    new FaultInjector(scenario.run, scenario.cluster).runFaults(Duration.ofSeconds(10));
    scenario.cluster.findLostBytes().forEach(BitFlip::restoreByte);
    scenario.waitUntil(() -> openDay > 3);
    stopped = true;
    scenario.waitUntil(() -> idle);
    closeDay(openDay++);

    checkHistory();
    new ReplicaComparison(scenario.run, scenario.cluster).compareReplicas();
    for (int day = 1; day < openDay; day++) {
      assertThat(scenario.archiveNextDay().findings()).isEmpty();
      scenario.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void shouldSettleASplitAgainWithItsHashAfterTheLedgerLostIt() {
    startScenario(1);
    scenario.getMembers(LEDGER).subList(0, 2).forEach(SimulatedNode::killProcess);
    splitEveryInstrumentOvernight();
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(5));
    SettledEpochResponse lost = scenario.awaitResult(history.getLedger().readSettledEpoch());
    scenario.wipeNodes(scenario.getMembers(LEDGER).subList(2, 5));

    recoverMajority(/* historyChanged= */ false);

    assertThat(scenario.awaitResult(history.getLedger().readSettledEpoch()).hash())
        .isEqualTo(lost.hash());
    assertThat(checkHistory()).as("rows that splits changed").isPositive();
  }

  @Test
  void shouldNotSplitAgainAfterAShardLostItsMajority() {
    startScenario(1);
    splitEveryInstrumentOvernight();
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(5));
    scenario.wipeNodes(scenario.getMembers(0).subList(0, 2));

    recoverMajority(/* historyChanged= */ true);

    assertThat(checkHistory()).as("rows that splits changed").isPositive();
  }

  private void startScenario(long seed) {
    scenario = new Scenario(seed);
    var loop = scenario.cluster.startClientHost().getEventLoop(0);
    var session = new OperatorSession(scenario.cluster::getConfig, loop);
    client = new ChangeClient(session, TIMEOUT);
    history = new ClusterHistory(scenario.operator, Duration.ofSeconds(30));
  }

  private void splitEveryInstrumentOvernight() {
    var change = new InstrumentChange("all", 2, new Split(3, 2, 1));
    List<InstrumentConfig> instruments = scenario.cluster.getConfig().instruments();
    confirmedRecords.addAll(scenario.awaitResult(client.submitChange(instruments, change)));
    closeDay(openDay++);
    assertThat(scenario.awaitResult(client.submitChange(instruments, change)))
        .allMatch(record -> record.state() == State.APPLIED);
  }

  private void recoverMajority(boolean historyChanged) {
    MajorityRecovery recovery = scenario.createRecovery();
    recovery.executePlan(recovery.createPlan());
    scenario.reopenAfterRecovery(historyChanged);
  }

  private void closeDay(int day) {
    scenario.awaitResult(new DayCommands(history).closeDay(day, 0));
  }

  /** Submits some changes, closes the day, and starts again. Each command is repeated. */
  private void submitChanges(int remainingCount) {
    if (stopped) {
      idle = true;
    } else if (remainingCount == 0) {
      scenario.run.repeatCommand(
          () -> new DayCommands(history).closeDay(openDay, 0),
          () -> {
            openDay++;
            submitChanges(scenario.choices.drawInt(1, 5));
          });
    } else {
      List<InstrumentConfig> instruments = scenario.cluster.getConfig().instruments();
      var selected =
          List.of(scenario.choices.pickOne(instruments), scenario.choices.pickOne(instruments));
      var change =
          new InstrumentChange(
              "c" + ++changeCount, openDay + scenario.choices.drawInt(0, 1), drawTerms(selected));
      scenario.run.repeatCommand(
          () -> submitUnlessRefused(selected, change), () -> submitChanges(remainingCount - 1));
    }
  }

  private CompletableFuture<?> submitUnlessRefused(
      List<InstrumentConfig> instruments, InstrumentChange change) {
    return client
        .submitChange(instruments, change)
        .thenAccept(confirmedRecords::addAll)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof ChangeClient.RefusedException
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Instrument 0 is never delisted, so that trading goes on. */
  private InstrumentChange.Terms drawTerms(List<InstrumentConfig> selected) {
    Choices choices = scenario.choices;
    if (choices.drawPercent(15) && selected.stream().allMatch(instrument -> instrument.id() > 0)) {
      return new Delisting();
    }
    if (choices.drawPercent(35)) {
      return new TickChange(choices.pickOne(List.of(1, 50, 100, 200, 300)));
    }
    int newShares = choices.drawInt(1, 7);
    return new Split(
        newShares,
        1 + (newShares + choices.drawInt(0, 5)) % 7,
        choices.drawInt(1, scenario.cluster.getConfig().firmCount()));
  }

  /** Runs the audit and the model's checks, and returns the number of rows that splits changed. */
  private int checkHistory() {
    Subscription stream = scenario.auditAndReadHistory();
    assertThat(stream.nets()).isEqualTo(scenario.liveStream.nets());
    TradingCalendar calendar = scenario.awaitResult(history.getLedger().readCalendar()).calendar();
    List<ChangeRecord> records = scenario.awaitResult(client.listChanges());
    checkStates(records);
    assertThat(records.stream().map(record -> record.withState(State.SCHEDULED, 0)))
        .doesNotHaveDuplicates()
        .containsAll(
            confirmedRecords.stream().map(record -> record.withState(State.SCHEDULED, 0)).toList());
    var applied = records.stream().filter(record -> record.state() == State.APPLIED).toList();
    List<InstrumentConfig> instruments = scenario.cluster.getConfig().instruments();
    ChangeChecker.checkChanges(applied, instruments, stream.reports(), calendar);
    var logon = scenario.tryLogon(getGateway(), Duration.ofSeconds(30)).orElseThrow();
    assertThat(ChangeChecker.hasLatestTickSizes(applied, instruments, logon.referenceData()))
        .as("tick sizes of %s after %s", logon.referenceData().getInstruments(), applied)
        .isTrue();
    List<Net> transfers = ChangeChecker.computeTransfers(applied, stream.nets());
    SettlementChecker.checkNets(
        stream.reports(), stream.busts(), transfers, stream.nets(), Long.MAX_VALUE);
    return transfers.size();
  }

  /** An instrument's changes are applied through its delisting, and withdrawn after it. */
  private static void checkStates(List<ChangeRecord> records) {
    BitSet delistedIds = new BitSet();
    for (ChangeRecord record : records) {
      assertThat(record.state())
          .as("state of %s", record)
          .isEqualTo(delistedIds.get(record.instrumentId()) ? State.WITHDRAWN : State.APPLIED);
      if (record.change().terms() instanceof Delisting) {
        delistedIds.set(record.instrumentId());
      }
    }
  }

  private SimulatedNode getGateway() {
    return scenario.cluster.getNodes(Role.GATEWAY).getFirst();
  }
}
