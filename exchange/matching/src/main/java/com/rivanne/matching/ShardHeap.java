package com.rivanne.matching;

import com.rivanne.matching.book.OrderStore;
import com.rivanne.replication.HeapUsage;

/** Sums the heap of a shard's parts. New state that grows needs one line here. */
final class ShardHeap {
  private ShardHeap() {}

  static HeapUsage estimateHeapUsage(ShardComponents shard) {
    OrderStore orders = shard.markets.getOrders();
    var books =
        new HeapUsage(
            0,
            0,
            orders.estimateHeapBytes(),
            orders.estimateSnapshotBytes(),
            orders.estimateCopyBytes());
    HeapUsage fills =
        createCopiedUsage(shard.epochs.estimateHeapBytes(), shard.epochs.estimateCopyBytes());
    // A snapshot copies these parts whole.
    long copiedBytes =
        shard.checkpoints.estimateHeapBytes()
            + shard.engine.getExposures().estimateHeapBytes()
            + shard.streams.estimateHeapBytes()
            + shard.aliases.estimateHeapBytes()
            + shard.commands.getSessions().estimateHeapBytes()
            + shard.referenceRejections.estimateHeapBytes()
            + shard.days.getPrematureRequests().estimateHeapBytes()
            + shard.days.getUsedIdRejections().estimateHeapBytes()
            + shard.days.getIdReuseDays().estimateHeapBytes()
            + shard.auctions.getClosingPrices().estimateHeapBytes()
            + shard.unconfirmedRequests.estimateHeapBytes()
            + shard.unnumberedRequests.estimateHeapBytes()
            + shard.days.getIdRejections().estimateHeapBytes()
            + shard.fillLocator.estimateHeapBytes();
    return books
        .addUsage(fills)
        .addUsage(createCopiedUsage(copiedBytes, copiedBytes))
        .addUsage(shard.history.estimateHeapUsage());
  }

  private static HeapUsage createCopiedUsage(long allocatedBytes, long copiedBytes) {
    return new HeapUsage(
        0, 0, allocatedBytes, OrderStore.ENCODED_COPY_COUNT * copiedBytes, copiedBytes);
  }
}
