package com.rivanne.replication.machine;

import org.agrona.collections.LongArrayQueue;

/**
 * Estimates from periodic samples whether a replica would need seconds to apply its committed
 * entries. Owned by the event loop.
 */
final class ApplyRate {
  // The samples are 100 ms apart, so the limit is 3 s of work at the rate of the last 500 ms.
  private static final int WINDOW_SAMPLES = 5;
  private static final int MAX_BACKLOG_WINDOWS = 6;
  private static final long MIN_BACKLOG_BYTES = 256 << 10;

  private final LongArrayQueue appliedByteTotals = new LongArrayQueue();
  private int backloggedSampleCount;

  /**
   * Adds a sample, and returns whether the backlog is too large for the recent rate.
   *
   * @param appliedBytes the running total of the applied entries
   */
  boolean checkSlow(long appliedBytes, long backlogBytes) {
    appliedByteTotals.addLong(appliedBytes);
    long windowStartBytes =
        appliedByteTotals.size() > WINDOW_SAMPLES
            ? appliedByteTotals.removeLong()
            : appliedByteTotals.elementLong();
    backloggedSampleCount = backlogBytes > MIN_BACKLOG_BYTES ? backloggedSampleCount + 1 : 0;
    // The rate of a window without a backlog shows the load, and not the replica's capacity.
    return backloggedSampleCount >= WINDOW_SAMPLES
        && backlogBytes > MAX_BACKLOG_WINDOWS * (appliedBytes - windowStartBytes);
  }
}
