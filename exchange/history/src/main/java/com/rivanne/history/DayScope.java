package com.rivanne.history;

import com.rivanne.protocol.Timestamps;

/**
 * Selects the use of a client order ID that concerns a request. That is the latest one with the
 * request's transact time, or else the earliest one from the request's day on. Unless the day is
 * named, the latest earlier use follows, and a cancel that used the ID up yields to it.
 *
 * @param named whether the days before {@code requestDay} are left out
 * @param transactTimeUs {@link Timestamps#NONE} if it cannot change the selection
 */
record DayScope(int requestDay, boolean named, long transactTimeUs) {
  DayScope(int requestDay, boolean named) {
    this(requestDay, named, Timestamps.NONE);
  }

  /** Returns whether no use before {@code use} can be selected. */
  boolean endsSearch(FirstUse use) {
    return hasSameTime(use)
        || (use.getSendDay() <= requestDay && (named || (!hasTime() && !use.isUsedUp())));
  }

  /** Returns whether {@code use} is selected, whatever other uses there are. */
  boolean isDecidedBy(FirstUse use) {
    return !hasTime() && endsSearch(use) && requestDay <= use.getDay();
  }

  /** Returns whether {@code earlier} is selected rather than {@code later}. */
  boolean prefersUse(FirstUse earlier, FirstUse later) {
    return hasSameTime(earlier)
        || earlier.getDay() >= requestDay
        || (later.isUsedUp() && !earlier.isUsedUp());
  }

  private boolean hasTime() {
    return transactTimeUs != Timestamps.NONE;
  }

  private boolean hasSameTime(FirstUse use) {
    return hasTime() && use.getRequest().getTransactTimeUs() == transactTimeUs;
  }
}
