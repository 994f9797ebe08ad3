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

  Bounds computeBounds(long openTimeUs, Reading now) {
    if (openTimeUs == Timestamps.NONE) {
      return new Bounds(0, 0);
    }
    long elapsedUs =
        TimeUnit.NANOSECONDS.toMicros(now.monotonicTimeNs() - firstReading.monotonicTimeNs());
    long wallAgeUs = computeWallAgeUs(openTimeUs, now);
    long monotonicAgeUs = firstAgeUs + elapsedUs;
    Bounds bounds =
        Math.abs(wallAgeUs - monotonicAgeUs) < MIN_STEP_US
            ? new Bounds(wallAgeUs, wallAgeUs)
            : new Bounds(
                Math.clamp(wallAgeUs, elapsedUs, monotonicAgeUs),
                Math.max(wallAgeUs, monotonicAgeUs));
    return !openedLocally && (firstReading.shardAhead() || now.shardAhead())
        ? new Bounds(bounds.minUs(), Math.max(bounds.maxUs(), UNBOUNDED_US))
        : bounds;
  }

  private static long computeWallAgeUs(long openTimeUs, Reading now) {
    return Math.max(0, now.wallTimeUs() - openTimeUs);
  }
}
