package com.rivanne.load.traffic;

import org.agrona.collections.LongArrayList;

/**
 * Removes one shard's cancelled, replaced and immediate orders from {@link OpenOrders} once none of
 * their fills can still be in transit. Results can overtake reports by any amount.
 *
 * <p>Orders are collected in generations. A new order that is sent after a generation was closed
 * applies after all of its fills, and its order ID contains its report sequence. That sequence is
 * the barrier which the report streams must pass.
 */
final class EndedOrders {
  private static final long NO_BARRIER = 0;

  private final int shard;
  private LongArrayList currentKeys = new LongArrayList();
  private LongArrayList closedKeys = new LongArrayList();
  private long closedAtNs;
  private long barrierSequence;
  private long highestAcceptedSequence;

  EndedOrders(int shard) {
    this.shard = shard;
  }

  void addOrder(long key) {
    currentKeys.pushLong(key);
  }

  void onOrderAccepted(long scheduledNs, long reportSequence) {
    highestAcceptedSequence = Math.max(highestAcceptedSequence, reportSequence);
    if (barrierSequence == NO_BARRIER && scheduledNs - closedAtNs > 0) {
      barrierSequence = reportSequence;
    }
  }

  boolean haveReportsCaughtUp(ReportPositions positions) {
    return positions.hasReceivedThrough(shard, highestAcceptedSequence);
  }

  /** Removes at most {@code maxCount} orders, and returns their number. */
  int removeOrders(OpenOrders openOrders, ReportPositions positions, long nowNs, int maxCount) {
    if (closedKeys.isEmpty()) {
      LongArrayList emptyKeys = closedKeys;
      closedKeys = currentKeys;
      currentKeys = emptyKeys;
      closedAtNs = nowNs;
      barrierSequence = NO_BARRIER;
    }
    if (barrierSequence == NO_BARRIER || !positions.hasReceivedThrough(shard, barrierSequence)) {
      return 0;
    }
    int removedCount = Math.min(closedKeys.size(), maxCount);
    openOrders.removeOrders(closedKeys, removedCount);
    return removedCount;
  }
}
