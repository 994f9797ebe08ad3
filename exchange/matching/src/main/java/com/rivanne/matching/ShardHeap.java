package com.rivanne.matching;

import com.rivanne.matching.book.OrderStore;
import com.rivanne.replication.HeapUsage;

/** Sums the heap of a shard's parts. New state that grows needs one line here. */
public final class ShardHeap {
  private ShardHeap() {}

  public static HeapUsage estimateHeapUsage(ShardState shard) {
    OrderStore orders = shard.getOrders();
    var books =
        new HeapUsage(
            0,
            0,
            orders.estimateHeapBytes(),
            orders.estimateSnapshotBytes(),
            orders.estimateCopyBytes());
    // A snapshot copies these parts whole.
    long copiedBytes =
        shard.getCheckpoints().estimateHeapBytes()
            + shard.estimateCreditBytes()
            + shard.getEpochs().estimateHeapBytes()
            + shard.getCommands().getSessions().estimateHeapBytes()
            + shard.getReferenceRejections().estimateHeapBytes()
            + shard.getDays().getPrematureRequests().estimateHeapBytes()
            + shard.getDays().getUsedIdRejections().estimateHeapBytes()
            + shard.getDays().getIdReuseDays().estimateHeapBytes()
            + shard.getAuctions().getClosingPrices().estimateHeapBytes();
    var copiedParts =
        new HeapUsage(0, 0, copiedBytes, OrderStore.ENCODED_COPY_COUNT * copiedBytes, copiedBytes);
    return books.addUsage(copiedParts).addUsage(shard.getHistory().estimateHeapUsage());
  }
}
