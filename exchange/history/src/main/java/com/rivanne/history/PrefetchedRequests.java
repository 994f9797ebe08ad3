package com.rivanne.history;

import org.agrona.collections.LongArrayQueue;

/**
 * What {@link VerdictWriter#prefetchRequest} has found for the first requests of one queue, so that
 * adding them need not repeat the lookups of a default verdict. Not thread-safe.
 */
public final class PrefetchedRequests {
  static final long NEVER = -1;

  // For each request, twice the applied request count at its prefetch, plus 1 for the default.
  private final LongArrayQueue results = new LongArrayQueue();

  public int getCount() {
    return results.size();
  }

  public void clear() {
    results.clear();
  }

  void addRequest(long appliedCount, boolean hasDefaultVerdict) {
    results.addLong(2 * appliedCount + (hasDefaultVerdict ? 1 : 0));
  }

  void removeFirstIfAny() {
    results.pollLong();
  }

  /** Returns the applied request count at the oldest prefetch, which must exist. */
  long getOldestAppliedCount() {
    return results.elementLong() >>> 1;
  }

  /** Returns an applied request count at which the first verdict was the default, or NEVER. */
  long getCountAtDefaultVerdict() {
    return results.isEmpty() || (results.elementLong() & 1) == 0 ? NEVER : getOldestAppliedCount();
  }
}
