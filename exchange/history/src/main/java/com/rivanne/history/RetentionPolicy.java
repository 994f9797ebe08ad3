package com.rivanne.history;

import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;

/**
 * Decides how many applied requests a leader retains to answer retries without a search. That
 * enlarges its tables, so it retains none unless retries are frequent enough to repay that. Not
 * thread-safe.
 */
final class RetentionPolicy {
  private static final long RETENTION_US = TimeUnit.MILLISECONDS.toMicros(500);
  private static final long RETRY_TIMEOUT_US = TimeUnit.SECONDS.toMicros(20);

  // Retaining this many requests costs about as much as one search.
  private static final int REQUESTS_PER_SEARCH = 256;
  // Of maxRetainedCount, so that a few retries that coincide by chance do not start retention.
  private static final int MIN_SAVING_DIVISOR = 48;

  private final int maxRetainedCount;
  // For each retained entry, its time and then the number of requests applied at its end.
  private final LongArrayQueue entries = new LongArrayQueue();
  // The cost of the recent retries' searches, less that of retaining the requests among them.
  private long saving;
  private long lastAppliedCount;
  private long endTimeUs;
  private long expiredCount;

  RetentionPolicy(int maxRetainedCount) {
    this.maxRetainedCount = maxRetainedCount;
  }

  void onRetry() {
    saving += REQUESTS_PER_SEARCH;
  }

  /** Returns the number of requests that need not be retained, which never falls. */
  long getExpiredCount() {
    return expiredCount;
  }

  void onEntryApplied(long timeUs, long appliedCount) {
    if (saving > maxRetainedCount / MIN_SAVING_DIVISOR) {
      endTimeUs = timeUs + RETRY_TIMEOUT_US;
      saving = 0;
    }
    saving = Math.max(0, saving - (appliedCount - lastAppliedCount));
    lastAppliedCount = appliedCount;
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
