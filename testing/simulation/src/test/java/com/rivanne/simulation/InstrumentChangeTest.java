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
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.recovery.MajorityRecovery;
import com.rivanne.simulation.history.Net;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Subscription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private record Account(long epoch, int firm, int asset) {}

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
    applied.forEach(record -> checkTiming(record, stream.reports(), calendar));
    checkTickSizes(applied, stream.reports());
    return checkNets(applied, stream);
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

  /** No trade of the change's day precedes it, and none follows a delisting. */
  private static void checkTiming(
      ChangeRecord record, List<Report> reports, TradingCalendar calendar) {
    long closeEpoch = calendar.getClosedDay(record.change().day() - 1).closeEpoch();
    assertThat(record.epoch()).isGreaterThanOrEqualTo(closeEpoch);
    boolean isDelisting = record.change().terms() instanceof Delisting;
    assertThat(reports)
        .filteredOn(report -> report.instrumentId() == record.instrumentId())
        .as("reports beside %s", record)
        .noneMatch(
            report ->
                report.kind() == ReportKind.FILL
                    && report.epoch() > closeEpoch
                    && report.epoch() < record.epoch())
        .noneMatch(report -> isDelisting && report.epoch() > record.epoch());
  }

  private void checkTickSizes(List<ChangeRecord> records, List<Report> reports) {
    var announced = scenario.tryLogon(getGateway(), Duration.ofSeconds(30)).orElseThrow();
    for (InstrumentConfig instrument : scenario.cluster.getConfig().instruments()) {
      long tickSize = instrument.tickSize();
      long startEpoch = 0;
      for (ChangeRecord record : records) {
        if (record.instrumentId() == instrument.id()
            && record.change().terms() instanceof TickChange(long newSize)) {
          checkPrices(reports, instrument.id(), tickSize, startEpoch, record.epoch());
          tickSize = newSize;
          startEpoch = record.epoch();
        }
      }
      checkPrices(reports, instrument.id(), tickSize, startEpoch, Long.MAX_VALUE);
      assertThat(announced.referenceData().getInstruments().get(instrument.id()).tickSize())
          .isEqualTo(tickSize);
    }
  }

  private static void checkPrices(
      List<Report> reports, int instrumentId, long tickSize, long afterEpoch, long beforeEpoch) {
    assertThat(reports)
        .filteredOn(report -> report.instrumentId() == instrumentId)
        .filteredOn(report -> report.epoch() > afterEpoch && report.epoch() < beforeEpoch)
        .allMatch(report -> report.price() % tickSize == 0);
  }

  /** Each epoch's nets are its fills, and the effects of its splits on the positions before it. */
  private static int checkNets(List<ChangeRecord> records, Subscription stream) {
    Map<Account, Long> differences = new HashMap<>();
    for (Net net : stream.nets()) {
      differences.put(new Account(net.epoch(), net.firm(), net.asset()), net.change());
    }
    for (Report fill : stream.reports()) {
      if (fill.kind() == ReportKind.FILL) {
        long bought = fill.side() == Side.BUY ? fill.quantity() : -fill.quantity();
        differences.merge(
            new Account(fill.epoch(), fill.firm(), fill.instrumentId()), -bought, Long::sum);
        differences.merge(
            new Account(fill.epoch(), fill.firm(), NetChange.CASH),
            bought * fill.price(),
            Long::sum);
      }
    }
    differences.values().removeIf(change -> change == 0);
    Map<Account, Long> expected = new HashMap<>();
    for (ChangeRecord record : records) {
      if (record.change().terms() instanceof Split split) {
        addSplit(record, split, stream.nets(), expected);
      }
    }
    expected.values().removeIf(change -> change == 0);
    assertThat(differences).isEqualTo(expected);
    return expected.size();
  }

  private static void addSplit(
      ChangeRecord record, Split split, List<Net> nets, Map<Account, Long> expected) {
    Map<Integer, Long> positions = new HashMap<>();
    nets.stream()
        .filter(net -> net.asset() == record.instrumentId() && net.epoch() < record.epoch())
        .forEach(net -> positions.merge(net.firm(), net.change(), Long::sum));
    positions.forEach(
        (firm, position) -> {
          long change = position * split.newShares() / split.oldShares() - position;
          expected.merge(
              new Account(record.epoch(), firm, record.instrumentId()), change, Long::sum);
          expected.merge(
              new Account(record.epoch(), split.venueAccount(), record.instrumentId()),
              -change,
              Long::sum);
        });
  }

  private SimulatedNode getGateway() {
    return scenario.cluster.getNodes(Role.GATEWAY).getFirst();
  }
}
