package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.AuctionCommand.EndAuctions;
import com.rivanne.cluster.control.AuctionCommand.SetRanges;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.ScheduleAction;
import com.rivanne.cluster.control.ShardCommand.SetHalted;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.schedule.SessionTimes;
import com.rivanne.cluster.schedule.TradingSchedule;
import com.rivanne.node.NodeSettings;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.operator.schedule.ScheduleClient;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.simulation.check.DayChecker;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Request;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scheduled day under load, with faults across its boundaries. */
class TradingScheduleTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  // Simulated wall clocks differ by up to this much.
  private static final int MAX_SKEW_SECONDS = 5;
  // The seconds after the start at which each phase begins.
  private static final int OPENING_AUCTION = 12;
  private static final int OPEN = 26;
  private static final int CLOSING_AUCTION = 40;
  private static final int CLOSE = 54;

  private Scenario scenario;
  private Instant start;
  private long startNs;
  private int earlierReportCount;
  private int randomEndSeconds = 1;
  private int dayCloseDelaySeconds;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("schedule.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldRunTheDayUnderRandomFaults(long seed) {
    startDay(seed);
    while (getElapsedSeconds() < CLOSE + MAX_SKEW_SECONDS) {
      scenario.runRandomFaults(Duration.ofSeconds(5));
      scenario.waitUntilUp();
    }

    finishDay().values().forEach(events -> assertThat(events).matches("(a*U)?[ac]*U?"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void shouldTakeEachStepOnceWhileTheLeadersFail(long seed) {
    startDay(seed);
    for (ScheduleAction action :
        EnumSet.range(ScheduleAction.START_OPENING_AUCTION, ScheduleAction.CLOSE)) {
      waitForStep(action);
      List<SimulatedNode> leaders =
          scenario.cluster.getNodes().stream().filter(SimulatedNode::isLeading).toList();
      leaders.forEach(SimulatedNode::losePower);
      scenario.runFor(Duration.ofSeconds(1));
      leaders.forEach(SimulatedNode::restartProcess);
      if (action == ScheduleAction.START_OPENING_AUCTION
          || action == ScheduleAction.START_CLOSING_AUCTION) {
        waitForPhase(TradingPhase.AUCTION);
        submitCrossingOrders(
            action == ScheduleAction.START_OPENING_AUCTION
                ? TimeInForce.AT_OPEN
                : TimeInForce.AT_CLOSE);
      }
    }

    assertThat(finishDay().get(0)).matches("a+U[ac]*aU");
  }

  @Test
  void shouldUncrossAndCloseTheDayAfterAFullStopAcrossTheClose() {
    startDay(4);
    waitForStep(ScheduleAction.START_CLOSING_AUCTION);
    waitForPhase(TradingPhase.AUCTION);
    submitCrossingOrders(TimeInForce.AT_CLOSE);
    scenario.cluster.getNodes().forEach(SimulatedNode::losePower);
    scenario.runFor(Duration.ofSeconds(40));
    scenario.cluster.getNodes().forEach(SimulatedNode::restartProcess);

    assertThat(finishDay().get(0)).endsWith("aU");
    assertThat(readStatuses().getFirst().closingPrice()).isNotNull();
  }

  @Test
  void shouldCloseTheDayOnlyAfterTheClosingAuctionsRandomEnd() {
    randomEndSeconds = 40;
    startDay(7);
    waitForStep(ScheduleAction.START_CLOSING_AUCTION);
    waitForPhase(TradingPhase.AUCTION);
    submitCrossingOrders(TimeInForce.AT_CLOSE);

    assertThat(finishDay().get(0)).endsWith("aU");
  }

  @Test
  void shouldIgnoreTheFalseClockOfTheLedgersLeader() {
    startDay(5);
    waitForStep(ScheduleAction.START_TRADING);
    SimulatedNode leader =
        scenario.cluster.getNodes(Role.LEDGER).stream()
            .filter(SimulatedNode::isLeading)
            .findFirst()
            .orElseThrow();
    leader.getHost().setWallClockError(Duration.ofHours(3));

    waitForStep(ScheduleAction.START_CLOSING_AUCTION);
    assertThat(getElapsedSeconds()).isBetween(CLOSING_AUCTION - MAX_SKEW_SECONDS, CLOSE);
    assertThat(leader.isLeading()).isTrue();
    finishDay();
  }

  @Test
  void shouldKeepAnOperatorsHaltThroughTheDay() {
    startDay(6);
    waitForPhase(TradingPhase.AUCTION);
    submitCrossingOrders(TimeInForce.DAY);
    scenario
        .awaitResult(createControls().submitCommand(new SetHalted(List.of(0), true)))
        .requireAll("halt");
    waitForClosedDay();

    assertThat(readStatuses().getFirst().phase()).isEqualTo(TradingPhase.HALTED);
    scenario
        .awaitResult(createControls().submitCommand(new SetHalted(List.of(0), false)))
        .requireAll("resume");
    assertThat(finishDay().get(0)).matches("a+");
  }

  @Test
  void shouldHoldTheClosingAuctionWhileTheDisksAreFullAndNoFirmSendsARequest() {
    startDay(8);
    waitForStep(ScheduleAction.START_CLOSING_AUCTION);
    waitForPhase(TradingPhase.AUCTION);
    scenario.stopWorkload();
    submitCrossingOrders(TimeInForce.AT_CLOSE);
    List<SimulatedNode> ledgerNodes = scenario.cluster.getNodes(Role.LEDGER);
    long freeBytes = NodeSettings.SMALL.replication().minFreeDiskBytes() * 3 / 4;
    ledgerNodes.forEach(
        node -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + freeBytes));

    waitForStep(ScheduleAction.CLOSE);
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(readStatuses()).allMatch(status -> status.phase() == TradingPhase.AUCTION);
    ledgerNodes.forEach(SimulatedNode::freeDisk);
    assertThat(finishDay().get(0)).endsWith("aU");
  }

  @Test
  void shouldCloseTheDayWithoutMostNodesWhileEveryGroupHasItsMajority() {
    startDay(9);
    int earlierNodeCount = scenario.cluster.getNodes().size();
    IntStream.range(0, 4).forEach(_ -> scenario.cluster.addMatchingNode(1));
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(node -> node.updateConfig(scenario.cluster.getConfig()));
    waitForStep(ScheduleAction.START_TRADING);

    nodes.stream().skip(earlierNodeCount).forEach(SimulatedNode::losePower);
    nodes.getFirst().losePower();
    scenario.cluster.getNodes(Role.LEDGER).subList(0, 2).forEach(SimulatedNode::losePower);

    waitForClosedDay();
    assertThat(readStatuses()).allMatch(status -> status.phase() == TradingPhase.CLOSED);
  }

  @Test
  void shouldNameADayCloseThatWaitsForAnOperatorsClosingAuction() {
    dayCloseDelaySeconds = 5;
    startDay(10);
    waitForStep(ScheduleAction.START_CLOSING_AUCTION);
    assertThat(scenario.collectStatus().describeAllProblems()).isEmpty();
    waitForPhase(TradingPhase.CLOSED);
    for (AuctionType type : List.of(AuctionType.REOPENING, AuctionType.CLOSING)) {
      var start = new StartAuctions(List.of(0), type, Prices.NONE);
      scenario.awaitResult(createControls().submitCommand(start)).requireAll("start");
    }

    scenario.waitUntil(() -> !scenario.collectStatus().describeAllProblems().isEmpty());

    assertThat(scenario.collectStatus().describeAllProblems())
        .singleElement()
        .asString()
        .startsWith("the scheduled close of day 1 is late, because auctions run on shard 0");
    var end = new EndAuctions(List.of(readStatuses().getFirst().auction().id()));
    scenario.awaitResult(createControls().submitCommand(end)).requireAll("end");
    finishDay();
    assertThat(scenario.collectStatus().describeAllProblems()).isEmpty();
  }

  @Test
  void shouldReportNoProblemWhileTheDayCloseWaitsForAnExtension() {
    startDay(10);
    waitForStep(ScheduleAction.START_CLOSING_AUCTION);
    waitForPhase(TradingPhase.AUCTION);
    scenario.stopWorkload();
    submitCrossingOrders(TimeInForce.AT_CLOSE);
    var ranges =
        new SetRanges(
            List.of(0), new VolatilityRanges(200, 0, 300, 0), 10 * SimulatedCluster.TICK_SIZE);
    scenario.awaitResult(createControls().submitCommand(ranges)).requireAll("ranges");
    waitForStep(ScheduleAction.CLOSE);

    scenario.runFor(Duration.ofSeconds(20));

    assertThat(readStatuses().getFirst().phase()).isEqualTo(TradingPhase.AUCTION);
    assertThat(scenario.collectStatus().describeAllProblems()).isEmpty();
    assertThat(finishDay().get(0)).endsWith("aU");
  }

  @ParameterizedTest
  @EnumSource(names = {"MATCHING", "LEDGER"})
  void shouldNotTradeContinuouslyAfterAnOutageAcrossTheEndOfTrading(Role role) {
    startDay(11);
    waitForStep(ScheduleAction.START_TRADING);
    scenario.runFor(Duration.ofSeconds(OPEN + 11 - getElapsedSeconds()));
    List<SimulatedNode> nodes = scenario.cluster.getNodes(role);
    nodes.forEach(SimulatedNode::losePower);
    scenario.runFor(Duration.ofSeconds(30));
    nodes.forEach(SimulatedNode::restartProcess);

    finishDay();

    long endTimeUs =
        ChronoUnit.MICROS.between(Instant.EPOCH, start.plusSeconds(CLOSING_AUCTION + 1));
    assertThat(scenario.liveStream.reports())
        .filteredOn(Report::aggressor)
        .allMatch(fill -> fill.timeUs() <= endTimeUs);
  }

  /** Sets a schedule whose session is yet to begin, and returns once the venue is closed. */
  private void startDay(long seed) {
    scenario = new Scenario(seed);
    startNs = scenario.run.getTimeNs();
    start =
        Instant.EPOCH
            .plus(scenario.operator.getEventLoop().getWallTimeUs(), ChronoUnit.MICROS)
            .truncatedTo(ChronoUnit.SECONDS);
    LocalTime time = LocalTime.ofInstant(start, ZoneOffset.UTC);
    var times =
        new SessionTimes(
            time.plusSeconds(OPENING_AUCTION),
            time.plusSeconds(OPEN),
            time.plusSeconds(CLOSING_AUCTION),
            time.plusSeconds(CLOSE),
            time.plusSeconds(CLOSE + dayCloseDelaySeconds));
    var schedule =
        new TradingSchedule(
            "UTC",
            times,
            new TreeSet<>(EnumSet.allOf(DayOfWeek.class)),
            new TreeSet<>(),
            new TreeMap<>(),
            randomEndSeconds);
    scenario.awaitResult(createScheduleClient().storeSchedule(schedule));
    assertThat(scenario.awaitResult(createScheduleClient().awaitEffect()).inEffect()).isTrue();
    assertThat(readStatuses()).allMatch(status -> status.phase() == TradingPhase.CLOSED);
    scenario.runFor(Duration.ofSeconds(1));
    earlierReportCount = scenario.liveStream.reports().size();
  }

  /**
   * Checks what holds for every day. Returns each instrument's events since the start: {@code a}
   * for an accepted order, {@code c} for a continuous fill, and {@code U} for an uncross.
   */
  private Map<Integer, String> finishDay() {
    waitForClosedDay();
    scenario.auditAndReadHistory();
    List<ClosedDay> closedDays = readCalendar().closedDays();
    List<Report> reports = scenario.liveStream.reports();
    assertThat(closedDays).hasSize(1);
    assertThat(readStatuses())
        .allMatch(status -> status.phase() == TradingPhase.CLOSED && status.auction() == null);
    DayChecker.checkExpiry(reports, List.of(closedDays.getFirst().closeEpoch()));
    assertThat(reports).allMatch(report -> report.epoch() <= closedDays.getFirst().closeEpoch());
    List<Report> scheduled = reports.subList(earlierReportCount, reports.size());
    assertThat(scheduled)
        .filteredOn(report -> report.kind() == ReportKind.ACCEPTED)
        .allMatch(report -> report.timeUs() >= getEarliestTimeUs(OPENING_AUCTION));
    assertThat(scheduled)
        .filteredOn(report -> report.kind() == ReportKind.FILL)
        .allMatch(report -> report.timeUs() >= getEarliestTimeUs(OPEN));
    return scheduled.stream()
        .collect(
            Collectors.groupingBy(
                Report::instrumentId,
                Collectors.collectingAndThen(
                    Collectors.toList(), TradingScheduleTest::summarizeEvents)));
  }

  private static String summarizeEvents(List<Report> reports) {
    StringBuilder events = new StringBuilder();
    Set<Long> continuousFills =
        reports.stream()
            .filter(Report::aggressor)
            .map(Report::fillSequence)
            .collect(Collectors.toSet());
    Report uncross = null;
    for (Report report : reports) {
      if (report.kind() == ReportKind.ACCEPTED || report.aggressor()) {
        events.append(report.aggressor() ? 'c' : 'a');
        uncross = null;
      } else if (report.kind() == ReportKind.FILL
          && !continuousFills.contains(report.fillSequence())
          && (uncross == null
              || uncross.epoch() != report.epoch()
              || uncross.price() != report.price())) {
        events.append('U');
        uncross = report;
      }
    }
    return events.toString();
  }

  private void submitCrossingOrders(TimeInForce timeInForce) {
    for (Side side : Side.values()) {
      var key = new Request.Key(1, 0, timeInForce + "-" + side);
      scenario.submitRequest(
          new Request(
              key,
              Action.NEW,
              "",
              side,
              timeInForce,
              false,
              SelfTradePrevention.NONE,
              100 * SimulatedCluster.TICK_SIZE,
              5));
    }
  }

  private void waitForStep(ScheduleAction action) {
    ScheduleClient client = createScheduleClient();
    scenario.waitUntil(
        () ->
            scenario.awaitResult(client.readSchedule()).state().progress().step().action()
                == action);
  }

  private void waitForPhase(TradingPhase phase) {
    scenario.waitUntil(() -> readStatuses().stream().allMatch(status -> status.phase() == phase));
  }

  private void waitForClosedDay() {
    scenario.waitUntil(() -> readCalendar().getOpenDay() > 1);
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

  private VenueControls createControls() {
    return new VenueControls(scenario.operator, TIMEOUT);
  }

  private ScheduleClient createScheduleClient() {
    return new ScheduleClient(scenario.operator, TIMEOUT);
  }

  private int getElapsedSeconds() {
    return (int) Duration.ofNanos(scenario.run.getTimeNs() - startNs).toSeconds();
  }

  private long getEarliestTimeUs(int seconds) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, start.plusSeconds(seconds - MAX_SKEW_SECONDS));
  }
}
