package com.rivanne.node.matching;

import com.rivanne.protocol.Timestamps;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the age of a day's open. If the wall clock has stepped since the replica applied the open,
 * either reading may match the stored time, so the bounds cover both. Owned by the shard's loop.
 */
final class OpenAge {
  private static final long UNBOUNDED_US = TimeUnit.DAYS.toMicros(36_500);
  private static final long MIN_STEP_US = TimeUnit.MILLISECONDS.toMicros(10);

  private int day;
  private Reading firstReading = new Reading(0, 0, false);
  private long firstAgeUs;
  private boolean openedLocally;

  /** The node's clocks, and whether the shard's time is far ahead of {@code wallTimeUs}. */
  record Reading(long wallTimeUs, long monotonicTimeNs, boolean shardAhead) {}

  record Bounds(long minUs, long maxUs) {}

  int getDay() {
    return day;
  }

  /** {@code isOwnProposal} means that the open is no replay, but happens at {@code now}. */
  void recordOpen(int openDay, long openTimeUs, Reading now, boolean isOwnProposal) {
    day = openDay;
    firstReading = now;
    firstAgeUs = computeWallAgeUs(openTimeUs, now);
    openedLocally = isOwnProposal;
  }

  /** Returns the open's time by the monotonic clock, minus {@code openTimeUs}. */
  long computeShiftUs(long openTimeUs, Reading now) {
    return now.wallTimeUs() - firstAgeUs - computeElapsedUs(now) - openTimeUs;
  }

  boolean isOpenedLocally() {
    return openedLocally;
  }

  /** {@code storedShiftUs} is a result of {@link #computeShiftUs}, possibly of another process. */
  Bounds computeBounds(long openTimeUs, long storedShiftUs, Reading now) {
    if (openTimeUs == Timestamps.NONE) {
      return new Bounds(0, 0);
    }
    long elapsedUs = computeElapsedUs(now);
    long wallAgeUs = computeWallAgeUs(openTimeUs, now);
    long shiftedAgeUs = computeWallAgeUs(openTimeUs + storedShiftUs, now);
    long minUs = Math.min(wallAgeUs, shiftedAgeUs);
    long maxUs = Math.max(wallAgeUs, shiftedAgeUs);
    long monotonicAgeUs = firstAgeUs + elapsedUs;
    if (Math.abs(wallAgeUs - monotonicAgeUs) >= MIN_STEP_US) {
      minUs = Math.clamp(minUs, elapsedUs, monotonicAgeUs);
      maxUs = Math.max(maxUs, monotonicAgeUs);
    }
    boolean unbounded = !openedLocally && (firstReading.shardAhead() || now.shardAhead());
    return new Bounds(minUs, unbounded ? Math.max(maxUs, UNBOUNDED_US) : maxUs);
  }

  private long computeElapsedUs(Reading now) {
    return TimeUnit.NANOSECONDS.toMicros(now.monotonicTimeNs() - firstReading.monotonicTimeNs());
  }

  private static long computeWallAgeUs(long openTimeUs, Reading now) {
    return Math.max(0, now.wallTimeUs() - openTimeUs);
  }
}
