package com.rivanne.cluster.schedule;

import com.rivanne.cluster.control.AuctionCommand.RunScheduleStep;
import com.rivanne.cluster.control.ScheduleAction;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Objects;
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
   * in between, except that a session always ends and closes its day before another one starts.
   *
   * @param calendar with any pending close
   */
  public @Nullable ScheduleProgress planStep(long timeMs, TradingCalendar calendar) {
    if (choice.revision() == 0 || (progress != null && timeMs < progress.timeMs())) {
      return null;
    }
    TradingSchedule schedule = choice.schedule();
    Instant time = Instant.ofEpochMilli(timeMs);
    ScheduleAction previous = progress == null ? null : progress.step().action();
    boolean isSessionOver = isSessionOver(timeMs, calendar);
    ScheduleAction action =
        schedule == null ? ScheduleAction.START_TRADING : schedule.findAction(time);
    if (isSessionOver) {
      action = ScheduleAction.CLOSE;
    }
    LocalDate sessionDate = progress == null ? null : progress.sessionDate();
    if (schedule == null || action != ScheduleAction.CLOSE) {
      sessionDate = schedule == null ? null : schedule.getDate(time);
    }
    boolean isCurrent =
        progress != null
            && action == previous
            && Objects.equals(sessionDate, progress.sessionDate());
    // Orders of a new session would expire with the closing day.
    if (isCurrent || (previous == ScheduleAction.CLOSE && calendar.isClosing())) {
      return null;
    }
    // The time keeps the number above those that a restore has made the ledger forget.
    var step =
        new RunScheduleStep(
            Math.max(getStepNumber() + 1, timeMs),
            action,
            schedule == null ? 0 : schedule.randomEndSeconds() * EPOCHS_PER_SECOND);
    return new ScheduleProgress(step, timeMs, sessionDate, calendar.schedule().closingDay() + 1);
  }

  /** Returns the day to close once every shard has completed the latest step, or 0. */
  public int findDayToClose(long timeMs, TradingCalendar calendar) {
    return progress != null
            && progress.step().action() == ScheduleAction.CLOSE
            && isSessionOver(timeMs, calendar)
        ? progress.day()
        : 0;
  }

  public static ScheduleState readFrom(ByteReader reader) {
    return new ScheduleState(
        ScheduleChange.readFrom(reader), ScheduleProgress.readNullable(reader));
  }

  public void writeTo(ByteWriter writer) {
    choice.writeTo(writer);
    ScheduleProgress.writeNullable(writer, progress);
  }

  /** Returns whether the latest session has passed its day close, and still awaits it. */
  private boolean isSessionOver(long timeMs, TradingCalendar calendar) {
    TradingSchedule schedule = choice.schedule();
    return schedule != null
        && progress != null
        && progress.sessionDate() != null
        && timeMs >= schedule.getDayCloseTime(progress.sessionDate()).toEpochMilli()
        && (progress.step().action() != ScheduleAction.CLOSE
            || progress.day() >= calendar.getOpenDay());
  }
}
