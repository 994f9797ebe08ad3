package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.archive.DayCommands;
import com.rivanne.archive.backup.Backup;
import com.rivanne.archive.backup.BackupWriter;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.node.NodeSettings;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderIds;
import com.rivanne.recovery.RecoveryPlan;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Subscription;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores of an idle venue, and recoveries from a survivor that missed only empty epochs. */
class IdleRecoveryTest {
  private static final int LEDGER = ClusterConfig.LEDGER_GROUP_ID;

  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final long CLOSE_TIME_MS = 1_800_000_000_000L;

  private final Scenario scenario = new Scenario(1);

  @ParameterizedTest
  @ValueSource(ints = {0, LEDGER})
  void shouldRecoverAndServeEveryReaderWithoutANewRequest(int groupId) {
    stopSurvivors(groupId);
    scenario.runFor(Duration.ofSeconds(35));

    recoverGroup(groupId);

    Subscription history = checkReaders();
    assertThat(history.reports()).containsExactlyInAnyOrderElementsOf(getLiveReports());
    assertThat(history.nets()).isEqualTo(scenario.liveStream.nets());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldServeEveryReaderAfterARestoreWithoutANewRequest(boolean archived) {
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(10));
    if (archived) {
      closeDay(1);
      scenario.archiveNextDay();
    }
    restoreCluster();

    assertThat(checkReaders().reports())
        .containsExactlyInAnyOrderElementsOf(archived ? List.of() : getLiveReports());
  }

  @Test
  void shouldTradeAndArchiveBeyondTheSequencesOfRestoresAfterARestoredShardIsRecovered() {
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(10));
    restoreCluster();
    stopSurvivors(0);

    recoverGroup(0);
    scenario.submitRequest(RequestGenerator.createProbe(0));

    assertThat(checkReaders().reports())
        .containsAll(getLiveReports())
        .anyMatch(report -> OrderIds.getReportSequence(report.orderId()) > 1L << 48);
    closeDay(1);
    assertThat(scenario.archiveNextDay().isPassed()).isTrue();
  }

  @Test
  void shouldOrderTheRestoresOfBackupsFromBeforeAndAfterARecoveryByTheirTime() {
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(10));
    Backup earlierBackup = writeBackup();
    stopSurvivors(0);
    recoverGroup(0);
    restoreBackup(writeBackup());
    long firstSequence = readLastSequence();

    restoreBackup(earlierBackup);

    assertThat(readLastSequence() - firstSequence).isBetween(1L, 1L << 30);
  }

  @Test
  void shouldCloseEachMissedDayInItsLastEpoch() {
    stopSurvivors(0);
    scenario.runFor(Duration.ofSeconds(25));
    long closeEpoch = closeDay(1);
    closeDay(2);
    scenario.runFor(Duration.ofSeconds(25));

    recoverGroup(0);

    assertThat(scenario.auditAndReadHistory().reports())
        .filteredOn(report -> report.cancelCause() == CancelCause.DAY_CLOSED)
        .isNotEmpty()
        .allMatch(report -> report.epoch() == closeEpoch);
    closeDay(3);
    for (int day = 1; day <= 3; day++) {
      assertThat(scenario.archiveNextDay().isPassed()).isTrue();
    }
  }

  @Test
  void shouldRecoverAShardThatMissedTheArchivingOfADay() {
    stopSurvivors(0);
    closeDay(1);
    assertThat(scenario.archiveNextDay().isPassed()).isTrue();

    recoverGroup(0);

    assertThat(checkReaders().reports()).isEmpty();
  }

  @Test
  void shouldRecoverFromASurvivorThatHasPostponedADownloadToSaveSpace() {
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(10));
    MemoryDisk disk = scenario.getMembers(0).getFirst().getDisk();
    long freeBytes = NodeSettings.SMALL.replication().minFreeDiskBytes() / 5;
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
    scenario.runFor(Duration.ofMinutes(2));
    wipeMajority(0);

    RecoveryPlan plan = scenario.createRecovery().createPlan();

    assertThat(plan.refusals()).isEmpty();
    disk.setCapacityBytes(Long.MAX_VALUE);
    scenario.createRecovery().executePlan(plan);
    scenario.reopenAfterRecovery(/* historyChanged= */ true);
    assertThat(checkReaders().reports()).containsExactlyInAnyOrderElementsOf(getLiveReports());
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, 0", "0, 1, 1", "0, 2, 0", "0, 3, 1", "1, 3, 2", "2, 4, 0", "0, 2, 2", "0, 4, 3"
  })
  void shouldRecoverALedgerThatMissedDayCloses(int knownDay, int lastDay, int archivedDay) {
    IntStream.rangeClosed(1, knownDay).forEach(this::closeDay);
    stopSurvivors(LEDGER);
    IntStream.rangeClosed(knownDay + 1, lastDay).forEach(this::closeDay);
    archiveDays(archivedDay);
    TradingCalendar lostCalendar = readCalendar();

    recoverGroup(LEDGER);

    assertThat(readCalendar().schedule()).isEqualTo(lostCalendar.schedule());
    assertThat(readCalendar().closedDays())
        .hasSize(lastDay)
        .allMatch(
            day -> (day.day() > knownDay) == (day.requestTimeMs() == ClosedDay.UNKNOWN_TIME_MS))
        .allMatch(day -> lostCalendar.getClosedDay(day.day()).isSameClose(day));
    checkReaders();
    scenario.submitRequest(RequestGenerator.createProbe(0));
    closeDay(lastDay + 1);
    archiveDays(lastDay + 1 - archivedDay);
  }

  @Test
  @ExpectedToFail(
      value = "Only the lost ledger had the time of the close",
      withExceptions = AssertionError.class)
  void shouldKeepTheTimeOfADayCloseThatTheLedgerMissed() {
    stopSurvivors(LEDGER);
    closeDay(1);

    recoverGroup(LEDGER);

    assertThat(readCalendar().getClosedDay(1).requestTimeMs()).isEqualTo(CLOSE_TIME_MS);
  }

  @Test
  void shouldRecoverALedgerFromTheMiddleOfOneCloseToTheMiddleOfAnother() {
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(10));
    beginClose(1);
    scenario.getMembers(LEDGER).subList(0, 2).forEach(SimulatedNode::losePower);
    closeDay(1);
    closeDay(2);
    TradingCalendar lostCalendar = beginClose(3);

    recoverGroup(LEDGER);

    assertThat(closeDay(3)).isEqualTo(lostCalendar.schedule().closeEpoch());
    assertThat(lostCalendar.closedDays())
        .hasSize(2)
        .allMatch(day -> readCalendar().getClosedDay(day.day()).isSameClose(day));
    checkReaders();
    archiveDays(3);
  }

  /** Requires that the audit and new readers of market data, reports and nets are served. */
  private Subscription checkReaders() {
    Subscription history = scenario.auditAndReadHistory();
    MarketReaders readers = new MarketReaders(scenario.run, scenario.cluster);
    scenario.runFor(Duration.ofSeconds(2));
    scenario.waitUntil(() -> readers.areBooksCurrent(history.reports()));
    readers.checkTrades(history.reports());
    return history;
  }

  private void archiveDays(int dayCount) {
    for (int index = 0; index < dayCount; index++) {
      assertThat(scenario.archiveNextDay().isPassed()).isTrue();
    }
  }

  private long readLastSequence() {
    scenario.runFor(Duration.ofSeconds(1));
    var history = new ClusterHistory(scenario.operator, TIMEOUT);
    return scenario.awaitResult(history.getShard(0).readHead()).lastSequence();
  }

  private void restoreCluster() {
    restoreBackup(writeBackup());
    scenario.reopenAfterRecovery(/* historyChanged= */ true);
  }

  private Backup writeBackup() {
    var operator = scenario.operator;
    return scenario.awaitResult(
        new BackupWriter(
                operator, new MemoryDisk(1).getRoot(), operator.getEventLoop(), TIMEOUT, 1 << 20)
            .writeBackup());
  }

  private void restoreBackup(Backup backup) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(SimulatedNode::killProcess);
    nodes.forEach(node -> node.restoreClusterBackup(backup));
    nodes.forEach(SimulatedNode::restartProcess);
    scenario.waitUntilUp();
  }

  private List<Report> getLiveReports() {
    return scenario.liveStream.reports();
  }

  private void stopSurvivors(int groupId) {
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(10));
    List<SimulatedNode> members = scenario.getMembers(groupId);
    members.subList(0, members.size() / 2).forEach(SimulatedNode::losePower);
  }

  private void wipeMajority(int groupId) {
    List<SimulatedNode> members = scenario.getMembers(groupId);
    scenario.wipeNodes(members.subList(members.size() / 2, members.size()));
  }

  private void recoverGroup(int groupId) {
    wipeMajority(groupId);
    RecoveryPlan plan = scenario.createRecovery().createPlan();
    assertThat(plan.refusals()).isEmpty();
    scenario.createRecovery().executePlan(plan);
    scenario.reopenAfterRecovery(/* historyChanged= */ groupId != LEDGER);
  }

  private long closeDay(int day) {
    var history = new ClusterHistory(scenario.operator, TIMEOUT);
    return scenario.awaitResult(new DayCommands(history).closeDay(day, CLOSE_TIME_MS)).lastEpoch();
  }

  private TradingCalendar beginClose(int day) {
    var ledger = new ClusterHistory(scenario.operator, TIMEOUT).getLedger();
    scenario.awaitResult(
        ledger.proposeCommand(new DayCommand(DayCommand.Type.CLOSE, day, CLOSE_TIME_MS)));
    scenario.runFor(Duration.ofMillis(500));
    TradingCalendar calendar = scenario.awaitResult(ledger.readCalendar()).calendar();
    assertThat(calendar.isClosing()).isTrue();
    return calendar;
  }

  private TradingCalendar readCalendar() {
    var history = new ClusterHistory(scenario.operator, TIMEOUT);
    return scenario.awaitResult(history.getLedger().readCalendar()).calendar();
  }
}
