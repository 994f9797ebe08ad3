package com.rivanne.cluster.schedule;

import com.rivanne.cluster.control.AuctionCommand.RunScheduleStep;
import com.rivanne.cluster.control.ScheduleAction;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.time.Instant;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's record of the trading schedule, and the rules for its next step. The leader's clock
 * only chooses what to propose, and applying an entry reads no clock.
 *
 * @param progress null before the first step
 */
public record ScheduleState(ScheduleChange choice, @Nullable ScheduleProgress progress) {
  public static final ScheduleState INITIAL = new ScheduleState(ScheduleChange.NONE, null);

  private static final int EPOCHS_PER_SECOND = 10;
  // A step's time that is further ahead of the leader's clock is taken as that of a false clock.
  private static final long MAX_CLOCK_ERROR_MS = 10_000;

  /** Returns the number of the latest step, or 0. */
  public long getStepNumber() {
    return progress == null ? 0 : progress.step().step();
  }

  public boolean isApplicable(ScheduleChange change) {
    return change.revision() == choice.revision() + 1;
  }

  /** Returns the state after {@code change}, which the leader received at {@code timeMs}. */
  public ScheduleState applyChange(ScheduleChange change, long timeMs) {
    if (!isApplicable(change)) {
      return this;
    }
    return new ScheduleState(
        change,
        progress == null
            ? null
            : new ScheduleProgress(
                progress.step(),
                Math.min(progress.timeMs(), timeMs + MAX_CLOCK_ERROR_MS),
                progress.sessionDate(),
                progress.day()));
  }

  /** Takes {@code next} only if it was planned from this state. */
  public ScheduleState applyStep(long revision, long previousStepNumber, ScheduleProgress next) {
    return revision == choice.revision() && previousStepNumber == getStepNumber()
        ? new ScheduleState(choice, next)
        : this;
  }

  /**
   * Returns the step that is due, or null. After an outage that is the current phase, without those
   * in between, except that a session always ends and closes its day before another one starts. If
   * the operator has closed a day during the session, it is the same step with the next day.
   *
   * @param calendar with any pending close
   */
  public @Nullable ScheduleProgress planStep(long timeMs, TradingCalendar calendar) {
    if (choice.revision() == 0 || (progress != null && timeMs < progress.timeMs())) {
      return null;
    }
    ScheduleProgress next = createStep(timeMs, calendar);
    if (progress == null) {
      return next;
    }
    if (next.isSameStep(progress)) {
      return next.day() == progress.day() ? null : next;
    }
    // Orders of a new session, or of a closing auction, would expire with the closing day.
    boolean awaitsDayClose =
        isClosed(progress) || next.step().action() == ScheduleAction.START_CLOSING_AUCTION;
    return awaitsDayClose && calendar.isClosing() ? null : next;
  }

  /** Returns the day to close once every shard has completed the latest step, or 0. */
  public int findDayToClose(long timeMs, TradingCalendar calendar) {
    return progress != null && isClosed(progress) && isSessionOver(timeMs, calendar)
        ? progress.day()
        : 0;
  }

  /** Returns the {@link VenueState#tradingEndMs} of the latest step. */
  public long getTradingEndMs() {
    TradingSchedule schedule = choice.schedule();
    return schedule != null
            && progress != null
            && progress.sessionDate() != null
            && progress.step().action() == ScheduleAction.START_TRADING
        ? schedule.getTradingEndTime(progress.sessionDate()).toEpochMilli()
        : VenueState.NO_END;
  }

  public static ScheduleState readFrom(ByteReader reader) {
    return new ScheduleState(
        ScheduleChange.readFrom(reader), ScheduleProgress.readNullable(reader));
  }

  public void writeTo(ByteWriter writer) {
    choice.writeTo(writer);
    ScheduleProgress.writeNullable(writer, progress);
  }

  private ScheduleProgress createStep(long timeMs, TradingCalendar calendar) {
    TradingSchedule schedule = choice.schedule();
    Instant time = Instant.ofEpochMilli(timeMs);
    ScheduleAction action = ScheduleAction.START_TRADING;
    LocalDate sessionDate = null;
    int day = calendar.schedule().closingDay() + 1;
    int randomEpochs = 0;
    if (schedule != null) {
      action = schedule.findAction(time);
      sessionDate = schedule.getDate(time);
      randomEpochs = schedule.randomEndSeconds() * EPOCHS_PER_SECOND;
      if (action == ScheduleAction.CLOSE || isSessionOver(timeMs, calendar)) {
        action = selectClosingAction(schedule, time);
        sessionDate = progress == null ? null : progress.sessionDate();
        // A session ends in the day in which it last ran, even if that has been closed since.
        day = progress == null ? day : findLastDay(schedule, progress, action, calendar);
      }
    }
    // The time keeps the number above those that a restore has made the ledger forget.
    var step = new RunScheduleStep(Math.max(getStepNumber() + 1, timeMs), action, randomEpochs);
    return new ScheduleProgress(step, timeMs, sessionDate, day);
  }

  /**
   * Skips the days that were closed before the session's close. No step has noted those if the
   * ledger stopped soon afterwards, or ran release 0.4.0.
   */
  private static int findLastDay(
      TradingSchedule schedule,
      ScheduleProgress progress,
      ScheduleAction action,
      TradingCalendar calendar) {
    LocalDate sessionDate = progress.sessionDate();
    int day = progress.day();
    if (action != ScheduleAction.CLOSE || isClosed(progress) || sessionDate == null) {
      return day;
    }
    for (; day < calendar.getOpenDay(); day++) {
      long closeTimeMs = calendar.getClosedDay(day).requestTimeMs();
      if (closeTimeMs == ClosedDay.UNKNOWN_TIME_MS
          || schedule.hasSessionClosed(sessionDate, Instant.ofEpochMilli(closeTimeMs))) {
        break;
      }
    }
    return day;
  }

  private ScheduleAction selectClosingAction(TradingSchedule schedule, Instant time) {
    if (progress != null && isClosed(progress)) {
      return progress.step().action();
    }
    return progress != null
            && progress.sessionDate() != null
            && schedule.hasSessionClosed(progress.sessionDate(), time)
        ? ScheduleAction.CLOSE
        : ScheduleAction.SUSPEND;
  }

  /** Returns whether the latest session has passed its day close, and still awaits it. */
  private boolean isSessionOver(long timeMs, TradingCalendar calendar) {
    TradingSchedule schedule = choice.schedule();
    return schedule != null
        && progress != null
        && progress.sessionDate() != null
        && timeMs >= schedule.getDayCloseTime(progress.sessionDate()).toEpochMilli()
        && (!isClosed(progress) || progress.day() >= calendar.getOpenDay());
  }

  private static boolean isClosed(ScheduleProgress progress) {
    return progress.step().action().closesInstruments();
  }
}
