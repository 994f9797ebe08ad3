package com.rivanne.history;

import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import org.agrona.BitUtil;

/**
 * A ring buffer of the results of the requests that a replica applied last, to which a {@link
 * Verdict} refers by distance. It is a cache: an ID without a result here is looked up. Not
 * thread-safe.
 */
final class RecentResults {
  private static final long NO_RESULT = 0;

  // The value of an accepted request plus 1, or the negated code of a rejection.
  private final long[] results;
  private long finishedCount;
  private long currentResult;

  RecentResults(int minCapacity) {
    results = new long[BitUtil.findNextPositivePowerOfTwo(minCapacity)];
  }

  /** Notes that the current request has used its ID, with this result. */
  void setResult(Reason reason, long value) {
    currentResult = reason == Reason.NONE ? value + 1 : -reason.getCode();
  }

  void finishRequest() {
    results[(int) finishedCount++ & (results.length - 1)] = currentResult;
    currentResult = NO_RESULT;
  }

  void clear() {
    finishedCount = 0;
  }

  /** Returns whether the request {@code distance} before the current one is known to be decided. */
  boolean hasResult(int distance) {
    return distance >= 1
        && distance <= Math.min(finishedCount, results.length)
        && getResult(distance) != NO_RESULT;
  }

  Reason getReason(int distance) {
    return Reason.fromCode((int) Math.max(0, -getResult(distance)));
  }

  long getValue(int distance) {
    return Math.max(OrderIds.NONE, getResult(distance) - 1);
  }

  private long getResult(int distance) {
    return results[(int) (finishedCount - distance) & (results.length - 1)];
  }
}
