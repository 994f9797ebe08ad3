package com.rivanne.load.traffic;

import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * Knows the trading day on which each request key was issued. Every attempt names that day, without
 * which an ID that does not rise is refused once a day is archived. Owned by one event loop.
 */
final class IssueDays {
  private final LongArrayList firstCounters = new LongArrayList();
  private final IntArrayList days = new IntArrayList();
  private int assumedArchivedDay;

  IssueDays() {
    firstCounters.addLong(0);
    days.addInt(0);
  }

  /** Gives {@code day} to the keys from {@code firstCounter} on, if it is a new day. */
  void advanceDay(int day, long firstCounter) {
    if (day > getLatestDay()) {
      firstCounters.addLong(firstCounter);
      days.addInt(day);
    }
  }

  int getDay(long key) {
    int index = days.size() - 1;
    while (firstCounters.getLong(index) > RequestKeys.getCounter(key)) {
      index--;
    }
    return days.getInt(index);
  }

  /**
   * Returns whether the venue may have archived, and so forgotten, the request of {@code key}. If
   * so, {@link #takeAssumedArchivedDay} covers its day.
   */
  boolean tryAssumeArchived(long key) {
    if (key == RequestKeys.NONE || getDay(key) >= getLatestDay()) {
      return false;
    }
    assumeArchivedDay(getDay(key));
    return true;
  }

  void assumeArchivedDay(int day) {
    assumedArchivedDay = Math.max(assumedArchivedDay, day);
  }

  /** Returns the highest day that was assumed to be archived since the previous call, or 0. */
  int takeAssumedArchivedDay() {
    int day = assumedArchivedDay;
    assumedArchivedDay = 0;
    return day;
  }

  private int getLatestDay() {
    return days.getInt(days.size() - 1);
  }
}
