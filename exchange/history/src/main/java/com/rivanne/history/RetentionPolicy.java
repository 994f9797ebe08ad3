package com.rivanne.history;

import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;

/**
 * Decides how many applied requests a leader retains to answer retries without a search. That
 * enlarges its tables, so it retains none unless retries arrive. Not thread-safe.
 */
final class RetentionPolicy {
  private static final long RETENTION_US = TimeUnit.MILLISECONDS.toMicros(500);
  private static final long RETRY_TIMEOUT_US = TimeUnit.SECONDS.toMicros(20);

  private final int maxRetainedCount;
  // For each retained entry, its time and then the number of requests applied at its end.
  private final LongArrayQueue entries = new LongArrayQueue();
  private boolean hasNewRetry;
  private long endTimeUs;
  private long expiredCount;

  RetentionPolicy(int maxRetainedCount) {
    this.maxRetainedCount = maxRetainedCount;
  }

  void onRetry() {
    hasNewRetry = true;
  }

  /** Returns the number of requests that need not be retained, which never falls. */
  long getExpiredCount() {
    return expiredCount;
  }

  void onEntryApplied(long timeUs, long appliedCount) {
    endTimeUs = hasNewRetry ? timeUs + RETRY_TIMEOUT_US : endTimeUs;
    hasNewRetry = false;
    entries.addLong(timeUs);
    entries.addLong(appliedCount);
    long expiredTimeUs = timeUs < endTimeUs ? timeUs - RETENTION_US : timeUs;
    while (!entries.isEmpty()
        && (entries.elementLong() <= expiredTimeUs
            || appliedCount - expiredCount > maxRetainedCount)) {
      entries.removeLong();
      expiredCount = entries.removeLong();
    }
  }
}
