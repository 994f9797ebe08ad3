package com.rivanne.gateway.request;

/**
 * Shortens one shard's queue while the shard is offered more than it can serve. A long queue alone
 * does not show that: it also follows a stall or an election, and then shrinks by itself. So the
 * limit applies only once the queue has grown for a second in which the shard kept answering.
 * Loop-owned. See journal/decisions/gateway/gateway-overload.md.
 */
final class OverloadLimit {
  private static final int WINDOW_TICKS = 10;

  // The queue must grow from the first tick, in the middle and at the end, unlike in a short burst.
  private static final int EDGE_TICKS = 3;

  private static final int MAX_SILENT_TICKS = 2;
  private static final double MIN_OFFERED_RATIO = 1.1;

  // Queue lengths, as the number of ticks in which the shard answers that many requests.
  private static final int OVERLOADED_QUEUE_TICKS = 7;
  private static final int LIMITED_QUEUE_TICKS = 2;

  private static final int NO_LIMIT = Integer.MAX_VALUE;

  private final int minLimit;

  // For each tick of the window, oldest first.
  private final int[] answerCounts = new int[WINDOW_TICKS];
  private final int[] growthCounts = new int[WINDOW_TICKS];

  private int answerCount;
  private int previousQueueLength;
  private int limit = NO_LIMIT;
  private int ticksBelowLimit;

  OverloadLimit(int minLimit) {
    this.minLimit = minLimit;
  }

  /** Returns the queue length from which the largest holders' orders are refused. */
  int getLimit() {
    return limit;
  }

  void recordAnswers(int count) {
    answerCount += count;
  }

  void recordRefusal() {
    ticksBelowLimit = 0;
  }

  /** Lifts the limit, because a new leader's queue says nothing about its capacity. */
  void clearLimit() {
    limit = NO_LIMIT;
  }

  /** Ends a tick. Unless {@code mayStartLimit}, a limit can only continue or end. */
  void onTick(int queueLength, boolean mayStartLimit) {
    appendCount(answerCounts, answerCount);
    appendCount(growthCounts, queueLength - previousQueueLength);
    answerCount = 0;
    previousQueueLength = queueLength;
    ticksBelowLimit = queueLength < limit ? Math.min(ticksBelowLimit + 1, WINDOW_TICKS) : 0;
    if (limit == NO_LIMIT && mayStartLimit && isOverloaded(queueLength)) {
      ticksBelowLimit = 0;
    } else if (limit == NO_LIMIT || ticksBelowLimit == WINDOW_TICKS) {
      limit = NO_LIMIT;
      return;
    }
    limit = Math.max(minLimit, getQueueLength(LIMITED_QUEUE_TICKS));
  }

  private boolean isOverloaded(int queueLength) {
    int silentTicks = 0;
    for (int count : answerCounts) {
      silentTicks += count == 0 ? 1 : 0;
    }
    return silentTicks <= MAX_SILENT_TICKS
        && queueLength > getQueueLength(OVERLOADED_QUEUE_TICKS)
        && hasGrown(0, 1)
        && hasGrown(0, EDGE_TICKS)
        && hasGrown(EDGE_TICKS, WINDOW_TICKS - EDGE_TICKS)
        && hasGrown(WINDOW_TICKS - EDGE_TICKS, WINDOW_TICKS);
  }

  private boolean hasGrown(int startIndex, int endIndex) {
    long answeredCount = sumCounts(answerCounts, startIndex, endIndex);
    long offeredCount = answeredCount + sumCounts(growthCounts, startIndex, endIndex);
    return (double) offeredCount > MIN_OFFERED_RATIO * (double) answeredCount;
  }

  /** Takes the best tick's rate, because the mean includes stalls and the start of a burst. */
  private int getQueueLength(int ticks) {
    int peakCount = 0;
    for (int count : answerCounts) {
      peakCount = Math.max(peakCount, count);
    }
    return ticks * peakCount;
  }

  private static long sumCounts(int[] counts, int startIndex, int endIndex) {
    long sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      sum += counts[index];
    }
    return sum;
  }

  private static void appendCount(int[] counts, int count) {
    System.arraycopy(counts, 1, counts, 0, counts.length - 1);
    counts[counts.length - 1] = count;
  }
}
