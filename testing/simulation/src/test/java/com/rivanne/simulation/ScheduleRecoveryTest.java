package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.archive.DayCommands;
import com.rivanne.archive.backup.Backup;
import com.rivanne.archive.backup.BackupWriter;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.schedule.SessionTimes;
import com.rivanne.cluster.schedule.TradingSchedule;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.operator.schedule.ScheduleClient;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.recovery.MajorityRecovery;
import com.rivanne.simulation.history.Report;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two scheduled sessions under load, around a local midnight. The seed draws when a restore or
 * recovery interrupts them, how old its copy is, when the venue reopens, and whether the operator
 * delays the open, repeats the start of the closing auction, or closes a day before reopening.
 * {@code -Dschedule.seeds} sets the number of seeds.
 */
class ScheduleRecoveryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  // Simulated wall clocks differ by up to this much.
  private static final int MAX_SKEW_SECONDS = 5;
  // Times are in seconds after the start. Each phase of a session has the same duration.
  private static final int PHASE_SECONDS = 12;
  private static final int MIDNIGHT = 90;
  private static final int SECOND_SESSION_START = 100;
  private static final int SECOND_SESSION_END = SECOND_SESSION_START + 3 * PHASE_SECONDS;

  private Scenario scenario;
  private Instant start;
  private int firstSessionStart = 8;
  private long firstScheduledEpoch;

  enum Loss {
    LEDGER_MAJORITY,
    SHARD_MAJORITY,
    CLUSTER
  }

  static Stream<Arguments> listRuns() {
    return LongStream.rangeClosed(1, Long.getLong("schedule.seeds", 4))
        .boxed()
        .flatMap(
            seed ->
                Arrays.stream(Loss.values())
                    .map(loss -> Arguments.of(3 * seed + loss.ordinal(), loss)));
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void shouldTradeOnlyInSessionsAndCloseOneDayForEach(long seed, Loss loss) {
    startSchedule(seed);
    Choices choices = scenario.choices;
    int copyTime = choices.drawInt(getElapsedSeconds(), getFirstClose() + 8);
    int lossTime = choices.drawInt(copyTime, SECOND_SESSION_START + PHASE_SECONDS);
    runUntil(copyTime);
    long firstClosedEpoch = loseData(loss, lossTime);

    runUntil(choices.drawInt(0, SECOND_SESSION_START + PHASE_SECONDS));
    boolean closesDay = choices.drawPercent(30) && closeEndedSessionsDay();
    long lastClosedEpoch = scenario.cluster.getSettledEpoch();
    scenario.reopenAfterRecovery(/* historyChanged= */ loss != Loss.LEDGER_MAJORITY);
    runUntil(SECOND_SESSION_START + 2 * PHASE_SECONDS + MAX_SKEW_SECONDS);
    scenario.waitUntil(
        () -> readStatuses().stream().allMatch(ScheduleRecoveryTest::isInClosingAuction));
    assertThat(readCalendar().schedule().closingDay()).as("days that have closed").isEqualTo(1);
    if (choices.drawPercent(50)) {
      repeatClosingAuctionStart();
    }
    runUntil(SECOND_SESSION_END);
    scenario.waitUntil(() -> readCalendar().getOpenDay() > 2);

    List<Report> reports = scenario.auditAndReadHistory().reports();
    assertThat(readCalendar().schedule().closingDay()).isEqualTo(2);
    assertThat(readStatuses())
        .allMatch(status -> status.phase() == TradingPhase.CLOSED && status.auction() == null);
    checkTimes(reports, firstClosedEpoch, lastClosedEpoch, closesDay);
  }

  private void checkTimes(
      List<Report> reports, long firstClosedEpoch, long lastClosedEpoch, boolean closesDay) {
    List<Report> fills =
        reports.stream()
            .filter(report -> report.kind() == ReportKind.FILL)
            .filter(report -> report.epoch() >= firstScheduledEpoch)
            .toList();
    assertThat(fills)
        .as("fills before the open")
        .noneMatch(fill -> getSeconds(fill) < firstSessionStart + PHASE_SECONDS - MAX_SKEW_SECONDS);
    assertThat(fills)
        .as("fills before the reopening")
        .noneMatch(fill -> fill.epoch() >= firstClosedEpoch && fill.epoch() <= lastClosedEpoch);
    assertThat(fills)
        .as("continuous fills outside a session")
        .filteredOn(fill -> fill.aggressor() && fill.epoch() > lastClosedEpoch)
        .allMatch(fill -> isNearContinuousTrading(getSeconds(fill)));
    List<ClosedDay> closedDays = readCalendar().closedDays();
    assertThat(reports)
        .as("closing orders that expire without an uncross")
        .filteredOn(report -> report.cancelCause() == CancelCause.DAY_CLOSED)
        .filteredOn(report -> !closesDay || report.epoch() > closedDays.getFirst().closeEpoch())
        .allMatch(report -> report.price() != Prices.NONE);
  }

  private void startSchedule(long seed) {
    scenario = new Scenario(seed);
    start = getTime().truncatedTo(ChronoUnit.SECONDS);
    storeSchedule();
    scenario.awaitResult(new ScheduleClient(scenario.operator, TIMEOUT).awaitEffect());
    firstScheduledEpoch = scenario.cluster.getHighestOpenEpoch() + 1;
    scenario.waitUntil(() -> readStatuses().stream().allMatch(status -> status.auction() != null));
    if (scenario.choices.drawPercent(40)) {
      scenario.runFor(Duration.ofSeconds(2));
      firstSessionStart += PHASE_SECONDS + MAX_SKEW_SECONDS;
      storeSchedule();
    }
    scenario.runFor(Duration.ofSeconds(1));
  }

  private void storeSchedule() {
    int midnightSecond =
        LocalTime.ofInstant(start.plusSeconds(MIDNIGHT), ZoneOffset.UTC).toSecondOfDay();
    ZoneOffset zone =
        ZoneOffset.ofTotalSeconds(Math.floorMod(43_200 - midnightSecond, 86_400) - 43_200);
    var specialDays = new TreeMap<LocalDate, SessionTimes>();
    specialDays.put(LocalDate.ofInstant(start, zone), createTimes(firstSessionStart));
    var schedule =
        new TradingSchedule(
            zone.getId(),
            createTimes(SECOND_SESSION_START),
            new TreeSet<>(EnumSet.allOf(DayOfWeek.class)),
            new TreeSet<>(),
            specialDays,
            /* randomEndSeconds= */ 3);
    scenario.awaitResult(new ScheduleClient(scenario.operator, TIMEOUT).storeSchedule(schedule));
  }

  private static SessionTimes createTimes(int sessionStart) {
    LocalTime time = LocalTime.MIDNIGHT.plusSeconds(sessionStart - MIDNIGHT);
    LocalTime close = time.plusSeconds(3 * PHASE_SECONDS);
    return new SessionTimes(
        time, time.plusSeconds(PHASE_SECONDS), time.plusSeconds(2 * PHASE_SECONDS), close, close);
  }

  /** Keeps a copy from now, and continues from it. Returns an epoch in which nothing may trade. */
  private long loseData(Loss loss, int lossTime) {
    List<SimulatedNode> ledgerNodes = scenario.getMembers(ClusterConfig.LEDGER_GROUP_ID);
    switch (loss) {
      case LEDGER_MAJORITY -> {
        ledgerNodes.subList(0, 2).forEach(SimulatedNode::losePower);
        runUntil(lossTime);
        scenario.wipeNodes(ledgerNodes.subList(2, 5));
      }
      case SHARD_MAJORITY -> {
        // The survivor must have every settled fill.
        scenario.partitionNodes(ledgerNodes, scenario.cluster.getNodes(Role.MATCHING));
        scenario.runFor(Duration.ofSeconds(1));
        scenario.wipeNodes(scenario.getMembers(0).subList(1, 3));
        runUntil(lossTime);
      }
      case CLUSTER -> {
        return restoreBackup(lossTime);
      }
    }
    MajorityRecovery recovery = scenario.createRecovery();
    recovery.executePlan(recovery.createPlan());
    // Gateways poll the ledger once a second.
    scenario.runFor(Duration.ofSeconds(2));
    return scenario.cluster.getHighestOpenEpoch() + 1;
  }

  private long restoreBackup(int lossTime) {
    // The clients require every net that they have received, so none may follow the backup.
    scenario.cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::killProcess);
    var writer =
        new BackupWriter(
            scenario.operator,
            new MemoryDisk(1).getRoot(),
            scenario.operator.getEventLoop(),
            TIMEOUT,
            1 << 30);
    Backup backup = scenario.awaitResult(writer.writeBackup());
    long lastCopiedEpoch = scenario.cluster.getHighestOpenEpoch();
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(SimulatedNode::killProcess);
    runUntil(lossTime);
    nodes.forEach(node -> node.restoreClusterBackup(backup));
    nodes.forEach(SimulatedNode::restartProcess);
    scenario.waitUntil(
        () -> nodes.stream().allMatch(node -> node.hasPassedEpoch(lastCopiedEpoch + 5)));
    return lastCopiedEpoch + 1;
  }

  /** Returns false if the command line would refuse, or the first session has not ended. */
  private boolean closeEndedSessionsDay() {
    if (getElapsedSeconds() < getFirstClose() + MAX_SKEW_SECONDS
        || readStatuses().stream().anyMatch(ScheduleRecoveryTest::isInClosingAuction)) {
      return false;
    }
    scenario.awaitResult(
        new DayCommands(new ClusterHistory(scenario.operator, TIMEOUT)).closeDay(1, 0));
    return true;
  }

  private void repeatClosingAuctionStart() {
    scenario.waitUntil(
        () ->
            readStatuses().stream()
                .allMatch(status -> status.auction() == null || status.auction().ending()));
    List<Integer> instrumentIds =
        readStatuses().stream().map(InstrumentStatus::instrumentId).toList();
    var command = new StartAuctions(instrumentIds, AuctionType.CLOSING, Prices.NONE);
    scenario
        .awaitResult(new VenueControls(scenario.operator, TIMEOUT).submitCommand(command))
        .requireAll("start");
  }

  private static boolean isInClosingAuction(InstrumentStatus status) {
    return status.auction() != null && status.auction().type() == AuctionType.CLOSING;
  }

  private boolean isNearContinuousTrading(long seconds) {
    return Stream.of(firstSessionStart, SECOND_SESSION_START)
        .map(sessionStart -> seconds - sessionStart - PHASE_SECONDS)
        .anyMatch(
            offset -> offset >= -MAX_SKEW_SECONDS && offset <= PHASE_SECONDS + MAX_SKEW_SECONDS);
  }

  private TradingCalendar readCalendar() {
    return scenario
        .awaitResult(new LedgerClient(scenario.operator, TIMEOUT).readCalendar())
        .calendar();
  }

  private List<InstrumentStatus> readStatuses() {
    return scenario
        .awaitResult(new VenueControls(scenario.operator, TIMEOUT).readStates())
        .requireAll("read")
        .stream()
        .flatMap(outcome -> outcome.auctions().instruments().stream())
        .toList();
  }

  private void runUntil(int seconds) {
    scenario.runFor(Duration.ofSeconds(Math.max(0, seconds - getElapsedSeconds())));
  }

  private int getFirstClose() {
    return firstSessionStart + 3 * PHASE_SECONDS;
  }

  private int getElapsedSeconds() {
    return (int) Duration.between(start, getTime()).toSeconds();
  }

  private long getSeconds(Report report) {
    return Duration.between(start, Instant.EPOCH.plus(report.timeUs(), ChronoUnit.MICROS))
        .toSeconds();
  }

  private Instant getTime() {
    return Instant.EPOCH.plus(scenario.operator.getEventLoop().getWallTimeUs(), ChronoUnit.MICROS);
  }
}
