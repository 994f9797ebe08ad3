package com.rivanne.node.matching;

import com.rivanne.cluster.shard.RequestBatch;
import org.agrona.collections.LongArrayQueue;

/**
 * A run-length encoded queue of the positions of one channel's requests, with their arrival times.
 * A position packs a batch's number, its last index and a request's index, so positions rise in
 * arrival order. Not thread-safe.
 */
final class PositionQueue {
  private static final int INDEX_BITS =
      Integer.numberOfTrailingZeros(RequestBatch.MAX_REQUEST_COUNT);

  // For each run after the current one: its first position, its length and its arrival time.
  private final LongArrayQueue runs = new LongArrayQueue();
  private long nextPosition;
  private int remainingCount;
  private long arrivalTimeNs;

  static long getFirstPosition(long batchNumber, int requestCount) {
    return ((batchNumber << INDEX_BITS) + requestCount - 1) << INDEX_BITS;
  }

  static long getBatchNumber(long position) {
    return position >>> (2 * INDEX_BITS);
  }

  static int getIndex(long position) {
    return (int) position & (RequestBatch.MAX_REQUEST_COUNT - 1);
  }

  static boolean isLastOfBatch(long position) {
    return getIndex(position) == getIndex(position >>> INDEX_BITS);
  }

  /** Adds {@code count} consecutive positions of one batch. */
  void addRun(long firstPosition, int count, long timeNs) {
    runs.addLong(firstPosition);
    runs.addLong(count);
    runs.addLong(timeNs);
  }

  /** Returns the first position. The queue must not be empty. */
  long peekPosition() {
    if (remainingCount == 0) {
      nextPosition = runs.removeLong();
      remainingCount = (int) runs.removeLong();
      arrivalTimeNs = runs.removeLong();
    }
    return nextPosition;
  }

  /** Removes up to {@code maxCount} positions of the first run, and returns their number. */
  int removeRun(int maxCount) {
    peekPosition();
    int count = Math.min(maxCount, remainingCount);
    nextPosition += count;
    remainingCount -= count;
    return count;
  }

  /** Returns the arrival time of the position that was last peeked or removed. */
  long getArrivalTimeNs() {
    return arrivalTimeNs;
  }

  void movePositions(int count, PositionQueue target) {
    for (int unmovedCount = count; unmovedCount > 0; ) {
      long position = peekPosition();
      int runLength = removeRun(unmovedCount);
      target.addRun(position, runLength, arrivalTimeNs);
      unmovedCount -= runLength;
    }
  }

  void clear() {
    runs.clear();
    remainingCount = 0;
  }
}
