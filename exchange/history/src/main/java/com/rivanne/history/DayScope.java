package com.rivanne.history;

/**
 * Selects the use of a client order ID that concerns a request. That is the earliest one from the
 * request's day on. Unless the caller named the day, the latest earlier use follows, and a cancel
 * that used the ID up yields to it.
 */
record DayScope(int requestDay, boolean named) {
  /** Returns whether no use before {@code use} can be selected. */
  boolean endsSearch(FirstUse use) {
    return use.getSendDay() <= requestDay && (named || !use.isUsedUp());
  }

  /** Returns whether {@code use} is selected, whatever other uses there are. */
  boolean isDecidedBy(FirstUse use) {
    return endsSearch(use) && requestDay <= use.getDay();
  }

  /** Returns whether {@code earlier} is selected rather than {@code later}. */
  boolean prefersUse(FirstUse earlier, FirstUse later) {
    return earlier.getDay() >= requestDay || (later.isUsedUp() && !earlier.isUsedUp());
  }
}
