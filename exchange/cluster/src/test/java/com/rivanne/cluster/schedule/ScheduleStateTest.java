package com.rivanne.cluster.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.EpochHash;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the rules as the ledger's leader does. New York is at UTC-5 until 14 March 2027. */
class ScheduleStateTest {
  private static final TradingSchedule REGULAR =
      createSchedule(Set.of(), "09:00", "09:30", "15:55", "16:00", "16:30");

  private final List<ClosedDay> closedDays = new ArrayList<>();
  private ScheduleState state = ScheduleState.INITIAL;

  @Test
  void shouldTakeNoStepWithoutASchedule() {
    assertThat(runAt("2027-03-12T15:00")).isEmpty();
  }

  @Test
  void shouldSkipWeekendsAndHolidaysAndFollowDaylightSaving() {
    setSchedule(
        createSchedule(
            Set.of(LocalDate.of(2027, 3, 15)), "09:00", "09:30", "15:55", "16:00", "16:30"),
        "2027-03-12T00:00");

    assertThat(runEveryMinute("2027-03-12T00:00", "2027-03-17T00:00"))
        .containsExactly(
            "2027-03-12T00:00 SUSPEND",
            "2027-03-12T14:00 START_OPENING_AUCTION",
            "2027-03-12T14:30 START_TRADING",
            "2027-03-12T20:55 START_CLOSING_AUCTION",
            "2027-03-12T21:00 CLOSE",
            "2027-03-12T21:30 day 1",
            "2027-03-16T13:00 START_OPENING_AUCTION",
            "2027-03-16T13:30 START_TRADING",
            "2027-03-16T19:55 START_CLOSING_AUCTION",
            "2027-03-16T20:00 CLOSE",
            "2027-03-16T20:30 day 2");
  }

  @Test
  void shouldRunASkippedTimeAtTheEndOfTheGapAndARepeatedTimeOnce() {
    SessionTimes night = createTimes("01:15", "01:45", "02:30", "03:15", "03:15");
    var schedule =
        new TradingSchedule(
            "America/New_York",
            night,
            new TreeSet<>(Set.of(DayOfWeek.SUNDAY)),
            new TreeSet<>(),
            new TreeMap<>(),
            0);
    setSchedule(schedule, "2027-03-14T00:00");

    assertThat(runEveryMinute("2027-03-14T00:00", "2027-03-15T00:00"))
        .containsSequence("2027-03-14T07:00 START_CLOSING_AUCTION", "2027-03-14T07:15 CLOSE");
    assertThat(runEveryMinute("2027-11-07T00:00", "2027-11-07T08:00"))
        .containsExactly(
            "2027-11-07T05:15 START_OPENING_AUCTION",
            "2027-11-07T05:45 START_TRADING",
            "2027-11-07T07:30 START_CLOSING_AUCTION");
  }

  @Test
  void shouldEndTheSessionAndCloseOneDayAfterAnOutageOfSeveralDays() {
    setSchedule(REGULAR, "2027-03-08T15:00");
    runAt("2027-03-08T15:00");

    assertThat(runAt("2027-03-11T15:00")).containsExactly("CLOSE", "day 1", "START_TRADING");
  }

  @Test
  void shouldNotGoBackWithTheClockOfAnotherLeader() {
    setSchedule(REGULAR, "2027-03-08T14:30");

    assertThat(runAt("2027-03-08T14:30")).containsExactly("START_TRADING");
    assertThat(runAt("2027-03-08T14:29")).isEmpty();
  }

  @Test
  void shouldRecoverFromAFalseFutureTimeWhenTheScheduleIsSetAgain() {
    setSchedule(REGULAR, "2027-03-08T15:00");
    runAt("2030-01-01T00:00");
    setSchedule(REGULAR, "2027-03-08T15:00");

    assertThat(runAt("2027-03-08T15:01")).containsExactly("START_TRADING");
  }

  @Test
  void shouldNotCloseASecondDayAfterTheOperatorClosedTheSessionsDay() {
    setSchedule(REGULAR, "2027-03-08T15:00");
    runEveryMinute("2027-03-08T15:00", "2027-03-08T21:10");
    closeDay();

    assertThat(runAt("2027-03-08T21:30")).isEmpty();
  }

  @Test
  void shouldKeepThePhaseForAChangeOfOtherDaysAndCloseForAHolidayToday() {
    setSchedule(REGULAR, "2027-03-08T15:00");
    runAt("2027-03-08T15:00");

    setSchedule(
        createSchedule(
            Set.of(LocalDate.of(2027, 3, 9)), "09:00", "09:30", "15:55", "16:00", "16:30"),
        "2027-03-08T16:00");
    assertThat(runAt("2027-03-08T16:00")).isEmpty();
    setSchedule(
        createSchedule(
            Set.of(LocalDate.of(2027, 3, 8)), "09:00", "09:30", "15:55", "16:00", "16:30"),
        "2027-03-08T17:00");
    assertThat(runEveryMinute("2027-03-08T17:00", "2027-03-09T00:00"))
        .containsExactly("2027-03-08T17:00 SUSPEND", "2027-03-08T21:30 day 1");
  }

  @Test
  void shouldLetADayCloseReplaceThatOfASessionWhoseCloseStepIsLate() {
    setSchedule(REGULAR, "2027-03-08T15:00");
    runAt("2027-03-08T15:00");
    closeDay();

    assertThat(runAt("2027-03-08T22:00")).containsExactly("CLOSE");
  }

  @ParameterizedTest
  @CsvSource({"2027-03-08T16:00, true", "2027-03-08T21:10, false"})
  void shouldCloseTheNextDayOnlyIfTheUnnoticedDayClosePrecededTheSessionsClose(
      String dayCloseTime, boolean closesNextDay) {
    setSchedule(REGULAR, "2027-03-08T15:00");
    runAt("2027-03-08T15:00");
    closedDays.add(new ClosedDay(1, 0, EpochHash.INITIAL, parseTimeMs(dayCloseTime)));

    assertThat(runAt("2027-03-08T22:00"))
        .isEqualTo(closesNextDay ? List.of("CLOSE", "day 2") : List.of("CLOSE"));
  }

  @Test
  void shouldContinueASessionInTheNextDayAfterAnEarlierDayClose() {
    setSchedule(REGULAR, "2027-03-08T15:00");
    runAt("2027-03-08T15:00");
    ScheduleProgress earlier = state.progress();
    closeDay();

    runAt("2027-03-08T16:00");

    assertThat(state.progress().isSameStep(earlier)).isTrue();
    assertThat(runAt("2027-03-08T22:00")).containsExactly("CLOSE", "day 2");
  }

  @Test
  void shouldSuspendASessionThatIsDelayedDuringItsOpeningAuction() {
    setSchedule(REGULAR, "2027-03-08T14:10");
    runAt("2027-03-08T14:10");

    setSchedule(
        createSchedule(Set.of(), "09:20", "09:50", "15:55", "16:00", "16:30"), "2027-03-08T14:11");

    assertThat(runEveryMinute("2027-03-08T14:11", "2027-03-08T15:00"))
        .containsExactly(
            "2027-03-08T14:11 SUSPEND",
            "2027-03-08T14:20 START_OPENING_AUCTION",
            "2027-03-08T14:50 START_TRADING");
  }

  @Test
  void shouldNotStartAClosingAuctionWhileADayIsClosing() {
    setSchedule(REGULAR, "2027-03-08T15:00");
    runAt("2027-03-08T15:00");

    var closing = new TradingCalendar(List.of(), new DaySchedule(1, 500, 0));
    assertThat(state.planStep(parseTimeMs("2027-03-08T20:55"), closing)).isNull();
  }

  @Test
  void shouldNotOpenWhileADayIsClosing() {
    setSchedule(REGULAR, "2027-03-08T00:00");
    runAt("2027-03-08T00:00");

    var closing = new TradingCalendar(List.of(), new DaySchedule(1, 500, 0));
    assertThat(state.planStep(parseTimeMs("2027-03-08T14:00"), closing)).isNull();
  }

  @Test
  void shouldTradeContinuouslyOnceTheScheduleIsCleared() {
    setSchedule(REGULAR, "2027-03-08T00:00");
    runAt("2027-03-08T00:00");
    setSchedule(null, "2027-03-08T01:00");

    assertThat(runEveryMinute("2027-03-08T01:00", "2027-03-10T00:00"))
        .containsExactly("2027-03-08T01:00 START_TRADING");
  }

  @Test
  void shouldIgnoreAStepOrAChangeThatWasPlannedFromAnEarlierState() {
    setSchedule(REGULAR, "2027-03-08T00:00");
    ScheduleProgress stale =
        state.planStep(parseTimeMs("2027-03-08T00:00"), TradingCalendar.INITIAL);
    setSchedule(null, "2027-03-08T00:00");

    assertThat(state.applyStep(1, 0, stale)).isEqualTo(state);
    assertThat(state.applyChange(new ScheduleChange(1, REGULAR), 0)).isEqualTo(state);
    runAt("2027-03-08T00:01");
    assertThat(state.applyStep(2, 0, stale)).isEqualTo(state);
  }

  private void setSchedule(TradingSchedule schedule, String time) {
    state =
        state.applyChange(
            new ScheduleChange(state.choice().revision() + 1, schedule), parseTimeMs(time));
  }

  private List<String> runEveryMinute(String start, String end) {
    List<String> events = new ArrayList<>();
    for (long timeMs = parseTimeMs(start);
        timeMs < parseTimeMs(end);
        timeMs += Duration.ofMinutes(1).toMillis()) {
      String time = Instant.ofEpochMilli(timeMs).toString().substring(0, start.length());
      runAt(time).forEach(event -> events.add(time + " " + event));
    }
    return events;
  }

  /** Takes every due step and day close. The state goes through its encoding each time. */
  private List<String> runAt(String time) {
    List<String> events = new ArrayList<>();
    while (true) {
      var calendar = new TradingCalendar(closedDays, new DaySchedule(closedDays.size(), 0, 0));
      ScheduleProgress next = state.planStep(parseTimeMs(time), calendar);
      int day = state.findDayToClose(parseTimeMs(time), calendar);
      if (next != null) {
        assertThat(next.step().step()).isGreaterThan(state.getStepNumber());
        ByteWriter writer = new ByteWriter();
        state.applyStep(state.choice().revision(), state.getStepNumber(), next).writeTo(writer);
        state = ScheduleState.readFrom(new ByteReader(writer.toByteArray()));
        events.add(next.step().action().name());
      } else if (day != 0) {
        closeDay();
        events.add("day " + day);
      } else {
        return events;
      }
    }
  }

  private void closeDay() {
    closedDays.add(new ClosedDay(closedDays.size() + 1, 0, EpochHash.INITIAL, 0));
  }

  private static long parseTimeMs(String time) {
    return Instant.parse(time + ":00Z").toEpochMilli();
  }

  @ParameterizedTest
  @CsvSource({
    "America/New_York, true, 2026-07-01T09:00-04:00",
    "+05:30, false, 2026-07-01T09:00+05:30",
    "Nowhere/Unknown, true,"
  })
  void shouldSendTheUpcomingStepsWithTheVersionOfTheirRules(
      String timeZone, boolean hasVersion, OffsetDateTime expectedTime) {
    var schedule =
        new TradingSchedule(
            timeZone,
            createTimes("09:00", "09:30", "15:55", "16:00", "16:00"),
            new TreeSet<>(Set.of(DayOfWeek.WEDNESDAY)),
            new TreeSet<>(),
            new TreeMap<>(),
            0);
    ByteWriter frame = new ByteWriter();

    UpcomingSteps.computeSteps(schedule, Instant.parse("2026-06-29T12:00:00Z")).writeTo(frame);

    UpcomingSteps upcoming = UpcomingSteps.readFrom(new ByteReader(frame.toByteArray()));
    assertThat(upcoming.zoneRulesVersion()).matches(hasVersion ? "20\\d\\d[a-z]" : "");
    assertThat(upcoming.steps().stream().map(UpcomingSteps.Step::time).findFirst().orElse(null))
        .isEqualTo(expectedTime);
  }

  private static TradingSchedule createSchedule(Set<LocalDate> holidays, String... times) {
    return new TradingSchedule(
        "America/New_York",
        createTimes(times),
        new TreeSet<>(EnumSet.range(DayOfWeek.MONDAY, DayOfWeek.FRIDAY)),
        new TreeSet<>(holidays),
        new TreeMap<>(),
        30);
  }

  private static SessionTimes createTimes(String... texts) {
    List<LocalTime> times = Arrays.stream(texts).map(LocalTime::parse).toList();
    return new SessionTimes(times.get(0), times.get(1), times.get(2), times.get(3), times.get(4));
  }
}
