package com.rivanne.simulation;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.archive.DayCommands;
import com.rivanne.archive.backup.Backup;
import com.rivanne.archive.backup.BackupWriter;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.AuctionCommand.SetRanges;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.schedule.SessionTimes;
import com.rivanne.cluster.schedule.TradingSchedule;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.operator.schedule.ScheduleClient;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.recovery.MajorityRecovery;
import com.rivanne.simulation.check.ScheduleChecker;
import com.rivanne.simulation.history.Report;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two scheduled sessions under load, around a local midnight. The seed draws what interrupts them:
 * a restore or recovery, with the age of its copy and the time of the reopening, or else faults. It
 * also draws volatility ranges, credit limits, and whether the operator delays the open, repeats
 * the start of the closing auction, or closes a day before reopening.
 */
final class ScheduledSimulation {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  // Simulated wall clocks differ by up to this much.
  private static final int MAX_SKEW_SECONDS = 5;
  // Times are in seconds after the start. Each phase of a session has the same duration.
  private static final int PHASE_SECONDS = 12;
  private static final int MIDNIGHT = 90;
  private static final int SECOND_SESSION_START = 100;
  private static final int SECOND_SESSION_END = SECOND_SESSION_START + 3 * PHASE_SECONDS;
  // Refuses no order, but has the ledger count the exposures.
  private static final long CREDIT_LIMIT = 1L << 50;

  private final Scenario scenario;
  private final Choices choices;
  private final Instant start;
  private int firstSessionStart = 8;
  private long firstScheduledEpoch;
  private int minAuctionEpochs;
  private boolean hasCreditLimits;
  private boolean hasOperatorClosedDay;

  enum Loss {
    LEDGER_MAJORITY,
    SHARD_MAJORITY,
    CLUSTER
  }

  private ScheduledSimulation(long seed, Consumer<String> trace) {
    scenario = new Scenario(seed, trace);
    choices = scenario.choices;
    start = getTime().truncatedTo(ChronoUnit.SECONDS);
  }

  /** As {@link Simulation#runSeed}. Half of the seeds have a loss, and the others have faults. */
  static Simulation.Outcome runSeed(long seed, Consumer<String> trace) {
    var simulation = new ScheduledSimulation(seed, trace);
    Choices choices = simulation.choices;
    return simulation.runSessions(
        choices.drawPercent(50) ? choices.pickOne(List.of(Loss.values())) : null);
  }

  /** Runs faults if {@code loss} is null. */
  static void runSeedWithLoss(long seed, @Nullable Loss loss) {
    new ScheduledSimulation(seed, _ -> {}).runSessions(loss);
  }

  private Simulation.Outcome runSessions(@Nullable Loss loss) {
    startSchedule();
    recordEvent("scheduled run with " + (loss == null ? "faults" : "loss of " + loss));
    EpochRange closure = null;
    if (loss == null) {
      runFaults();
    } else {
      closure = loseDataAndReopen(loss);
    }
    runUntil(SECOND_SESSION_START + 2 * PHASE_SECONDS + MAX_SKEW_SECONDS);
    scenario.waitUntil(
        () -> readStatuses().stream().allMatch(ScheduledSimulation::isInClosingAuction));
    checkClosedDayCount(1);
    checkCreditCounts();
    if (choices.drawPercent(50)) {
      repeatClosingAuctionStart();
    }
    runUntil(SECOND_SESSION_END);
    scenario.waitUntil(() -> readCalendar().getOpenDay() > 2);

    List<Report> reports = scenario.auditAndReadHistory().reports();
    checkClosedDayCount(2);
    List<InstrumentStatus> statuses = readStatuses();
    checkRule(
        statuses.stream()
            .allMatch(status -> status.phase() == TradingPhase.CLOSED && status.auction() == null),
        "every instrument is closed after the last session",
        statuses);
    checkReports(reports, closure);
    return Simulation.Outcome.of(scenario.run, reports);
  }

  private void checkClosedDayCount(int expectedCount) {
    TradingCalendar calendar = readCalendar();
    checkRule(
        calendar.schedule().closingDay() == expectedCount,
        "one day closes for each session that has ended",
        calendar,
        expectedCount);
  }

  private void checkCreditCounts() {
    if (hasCreditLimits) {
      var read = createControls().createCreditClient().readUsage(FirmSet.of(1), 0);
      scenario.waitUntil(read::isDone);
      checkRule(
          !read.isCompletedExceptionally() && read.join().staleShards().isEmpty(),
          "the ledger of a healed venue counts the exposures",
          read.isCompletedExceptionally() ? read.exceptionNow() : read.join());
    }
  }

  /** {@code closure} has the epochs before a reopening, if there was one. */
  private void checkReports(List<Report> reports, @Nullable EpochRange closure) {
    var checker =
        new ScheduleChecker(
            reports.stream().filter(report -> report.epoch() >= firstScheduledEpoch).toList(),
            this::getSeconds);
    checker.checkFirstFill(firstSessionStart + PHASE_SECONDS - MAX_SKEW_SECONDS);
    if (closure != null) {
      checker.checkClosure(closure);
    }
    checker.checkContinuousFills(
        closure == null ? 0 : closure.lastEpoch(), this::isNearContinuousTrading);
    checker.checkAuctionDurations(minAuctionEpochs, this::isNearContinuousTrading);
    checker.checkClosingOrders(
        hasOperatorClosedDay ? readCalendar().closedDays().getFirst().closeEpoch() : 0);
  }

  private void startSchedule() {
    storeSchedule();
    scenario.awaitResult(new ScheduleClient(scenario.operator, TIMEOUT).awaitEffect());
    firstScheduledEpoch = scenario.cluster.getHighestOpenEpoch() + 1;
    setControls();
    scenario.waitUntil(() -> readStatuses().stream().allMatch(status -> status.auction() != null));
    if (choices.drawPercent(40)) {
      scenario.runFor(Duration.ofSeconds(2));
      firstSessionStart += PHASE_SECONDS + MAX_SKEW_SECONDS;
      recordEvent("open delayed");
      storeSchedule();
    }
    scenario.runFor(Duration.ofSeconds(1));
  }

  private void setControls() {
    if (choices.drawPercent(60)) {
      minAuctionEpochs = choices.drawInt(5, 30);
      // A tick is 10 basis points.
      var ranges = new VolatilityRanges(10, 0, minAuctionEpochs, choices.drawInt(0, 5));
      long referencePrice = RequestGenerator.MID_PRICE_TICKS * SimulatedCluster.TICK_SIZE;
      submitCommand(new SetRanges(listInstrumentIds(), ranges, referencePrice));
    }
    hasCreditLimits = choices.drawPercent(60);
    if (hasCreditLimits) {
      ClusterConfig config = scenario.cluster.getConfig();
      FirmSet firms = FirmSet.ofRange(1, config.firmCount());
      scenario.awaitResult(
          createControls()
              .setCreditLimits(
                  new SetCreditLimits(
                      firms, CREDIT_LIMIT, CREDIT_LIMIT, 0, config.getShardCount())));
    }
  }

  /** Runs faults across the first session's steps, its day close, and the second open. */
  private void runFaults() {
    var outages = new LongOutages(scenario);
    runUntil(firstSessionStart + choices.drawInt(PHASE_SECONDS / 2, 2 * PHASE_SECONDS));
    outages.runOutage();
    scenario.waitUntil(() -> readCalendar().schedule().closingDay() > 0);
    scenario.runFor(choices.drawDuration(100, 2000));
    outages.runOutage();
    runUntil(SECOND_SESSION_START + choices.drawInt(-PHASE_SECONDS / 2, PHASE_SECONDS / 2));
    // A later outage could outlast the closing auction that the run waits for.
    if (getElapsedSeconds() < SECOND_SESSION_START + PHASE_SECONDS) {
      outages.runOutage();
    }
  }

  /** Returns the epochs in which the venue was closed. */
  private EpochRange loseDataAndReopen(Loss loss) {
    int copyTime = choices.drawInt(getElapsedSeconds(), getFirstClose() + 8);
    int lossTime = choices.drawInt(copyTime, SECOND_SESSION_START + PHASE_SECONDS);
    runUntil(copyTime);
    long firstClosedEpoch = loseData(loss, lossTime);

    runUntil(choices.drawInt(0, SECOND_SESSION_START + PHASE_SECONDS));
    hasOperatorClosedDay = choices.drawPercent(30) && closeEndedSessionsDay();
    long lastClosedEpoch = scenario.cluster.getSettledEpoch();
    scenario.run.traceEvent("the operator reopens the venue");
    scenario.reopenAfterRecovery(/* historyChanged= */ loss != Loss.LEDGER_MAJORITY);
    return new EpochRange(Math.min(firstClosedEpoch, lastClosedEpoch + 1), lastClosedEpoch);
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
        || readStatuses().stream().anyMatch(ScheduledSimulation::isInClosingAuction)) {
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
    recordEvent("start of the closing auction repeated");
    submitCommand(new StartAuctions(listInstrumentIds(), AuctionType.CLOSING, Prices.NONE));
  }

  private void submitCommand(ShardCommand command) {
    scenario.awaitResult(createControls().submitCommand(command)).requireAll(command.toString());
  }

  private VenueControls createControls() {
    return new VenueControls(scenario.operator, TIMEOUT);
  }

  private List<Integer> listInstrumentIds() {
    return scenario.cluster.getConfig().instruments().stream().map(InstrumentConfig::id).toList();
  }

  private void recordEvent(String description) {
    scenario.run.traceEvent(description + " in second " + getElapsedSeconds());
    scenario.run.coverage().countEvent(description);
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
    return scenario.awaitResult(createControls().readStates()).requireAll("read").stream()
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
