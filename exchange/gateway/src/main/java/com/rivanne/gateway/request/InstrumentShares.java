package com.rivanne.gateway.request;

import java.util.Arrays;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntArrayList;

/**
 * Finds the instruments that overload a shard. Its capacity is divided by max-min fairness: an
 * instrument that is offered less than an equal share leaves the rest to the others. Loop-owned.
 */
final class InstrumentShares {
  // The rest of the capacity lets the queue shrink to its limit.
  private static final double DIVIDED_SHARE = 0.8;

  private Int2IntCounterMap offeredCounts = new Int2IntCounterMap(0);
  private Int2IntCounterMap previousCounts = new Int2IntCounterMap(0);
  // The requests in one tick up to which an instrument is within its share.
  private int fairCount = Integer.MAX_VALUE;

  void countRequest(int instrumentId) {
    offeredCounts.incrementAndGet(instrumentId);
  }

  boolean exceedsShare(int instrumentId) {
    return Math.max(previousCounts.get(instrumentId), offeredCounts.get(instrumentId)) > fairCount;
  }

  /** Ends a tick, and divides {@code capacity} requests by what was offered in it. */
  void onTick(int capacity) {
    if (offeredCounts.isEmpty() && previousCounts.isEmpty()) {
      return;
    }
    Int2IntCounterMap counts = offeredCounts;
    offeredCounts = previousCounts;
    offeredCounts.clear();
    previousCounts = counts;
    fairCount = computeFairCount(listSortedCounts(counts), capacity);
  }

  private static int[] listSortedCounts(Int2IntCounterMap counts) {
    IntArrayList values = new IntArrayList();
    counts.forEach((_, count) -> values.addInt(count));
    int[] sorted = values.toIntArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private static int computeFairCount(int[] sortedCounts, int capacity) {
    if (Arrays.stream(sortedCounts).sum() <= capacity) {
      return Integer.MAX_VALUE;
    }
    int remainingCapacity = (int) (DIVIDED_SHARE * capacity);
    for (int index = 0; index < sortedCounts.length; index++) {
      int equalShare = remainingCapacity / (sortedCounts.length - index);
      if (sortedCounts[index] > equalShare) {
        return equalShare;
      }
      remainingCapacity -= sortedCounts[index];
    }
    return Integer.MAX_VALUE;
  }
}
