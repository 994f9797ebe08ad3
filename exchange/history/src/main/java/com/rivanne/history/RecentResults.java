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
  static final long NO_RESULT = 0;

  // The value of an accepted request plus 1, or the negated code of a rejection.
  private final long[] results;
  private long finishedCount;
  private long currentResult;

  RecentResults(int minCapacity) {
    results = new long[BitUtil.findNextPositivePowerOfTwo(minCapacity)];
  }

  /** Notes that the open day has used the current request's ID, and the request's result. */
  void setResult(Reason reason, long value) {
    currentResult = reason == Reason.NONE ? value + 1 : -reason.getCode();
  }

  void finishRequest() {
    results[(int) finishedCount++ & (results.length - 1)] = currentResult;
    currentResult = NO_RESULT;
  }

  /** Reads the slots of the next requests into the CPU cache, and returns an arbitrary value. */
  long preloadSlots(int requestCount) {
    return CacheLines.preloadWords(
        results, (int) finishedCount & (results.length - 1), requestCount);
  }

  void clear() {
    finishedCount = 0;
  }

  /** Returns the result of the request {@code distance} before the current one, or NO_RESULT. */
  long getResult(long distance) {
    return distance >= 1 && distance <= Math.min(finishedCount, results.length)
        ? results[(int) (finishedCount - distance) & (results.length - 1)]
        : NO_RESULT;
  }

  static Reason getReason(long result) {
    return Reason.fromCode((int) Math.max(0, -result));
  }

  static long getValue(long result) {
    return Math.max(OrderIds.NONE, result - 1);
  }

  long estimateHeapBytes() {
    return (long) results.length * Long.BYTES;
  }
}
