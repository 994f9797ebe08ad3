package com.rivanne.peerbenchmarks;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * One group's orders from their scheduled time to their acknowledgement. A batch is the array of
 * its orders' scheduled times. One sender thread owns it.
 */
final class GroupQueue {
  /** Far below the size of the queue at which SOFAJRaft refuses entries. */
  private static final int MAX_SENT_BATCH_COUNT = 2048;

  private final GroupConnection connection;
  private final int orderBytes;
  private final long sendIntervalNs;
  private final byte[] payload;
  private final long[] openBatch;
  private final ArrayDeque<long[]> unsentBatches = new ArrayDeque<>();
  private final ArrayDeque<long[]> sentBatches = new ArrayDeque<>();
  private int openOrderCount;
  private long acknowledgedByteCount;

  GroupQueue(GroupConnection connection, LoadOptions options) {
    this.connection = connection;
    orderBytes = options.orderBytes;
    sendIntervalNs = options.sendIntervalUs * 1000L;
    payload = new byte[options.batchSize * orderBytes];
    openBatch = new long[options.batchSize];
  }

  void addOrder(long scheduledNs) {
    openBatch[openOrderCount++] = scheduledNs;
    if (openOrderCount == openBatch.length) {
      closeBatch();
    }
  }

  /** Under backpressure the open batch keeps filling, so that a slow peer gets fewer entries. */
  void sendDueBatches(long nowNs) {
    if (unsentBatches.isEmpty() && openOrderCount > 0 && nowNs - openBatch[0] >= sendIntervalNs) {
      closeBatch();
    }
    while (!unsentBatches.isEmpty()
        && sentBatches.size() < MAX_SENT_BATCH_COUNT
        && connection.trySendBatch(payload, unsentBatches.getFirst().length * orderBytes)) {
      sentBatches.addLast(unsentBatches.removeFirst());
    }
  }

  /** Passes the scheduled time of each newly acknowledged order to {@code listener}. */
  void pollAcknowledgements(LongConsumer listener) {
    long appliedByteCount = connection.pollAppliedByteCount();
    while (acknowledgedByteCount < appliedByteCount) {
      if (sentBatches.isEmpty()) {
        throw new IllegalStateException(
            "the group applied %d bytes, but only %d were sent"
                .formatted(appliedByteCount, acknowledgedByteCount));
      }
      int batchBytes = sentBatches.getFirst().length * orderBytes;
      if (acknowledgedByteCount + batchBytes > appliedByteCount) {
        return;
      }
      acknowledgedByteCount += batchBytes;
      for (long scheduledNs : sentBatches.removeFirst()) {
        listener.accept(scheduledNs);
      }
    }
  }

  private void closeBatch() {
    unsentBatches.addLast(Arrays.copyOf(openBatch, openOrderCount));
    openOrderCount = 0;
  }
}
