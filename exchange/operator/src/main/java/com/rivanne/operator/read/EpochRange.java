package com.rivanne.operator.read;

import com.rivanne.cluster.day.TradingCalendar;

/** The epochs from {@code firstEpoch} through {@code lastEpoch}, which may be one less: none. */
public record EpochRange(long firstEpoch, long lastEpoch) {
  /** The value of {@code lastEpoch} that includes the fills that are not settled yet. */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  public EpochRange {
    if (firstEpoch < 1 || lastEpoch < firstEpoch - 1) {
      throw new IllegalArgumentException("invalid epoch range " + firstEpoch + ".." + lastEpoch);
    }
  }

  /** Returns the epochs of a closed {@code day}. */
  public static EpochRange ofDay(TradingCalendar calendar, int day) {
    return new EpochRange(
        calendar.getClosedDay(day - 1).closeEpoch() + 1, calendar.getClosedDay(day).closeEpoch());
  }
}
