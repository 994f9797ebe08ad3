package com.rivanne.gateway;

import java.util.ArrayDeque;

/** Recycles the batches of all shards of one loop and counts their requests. Loop-owned. */
final class BatchPool {
  private static final int MAX_FREE_BATCHES = 2_048;

  // A stack, so that the next batch is one that is still in the cache.
  private final ArrayDeque<PendingBatch> freeBatches = new ArrayDeque<>();
  private final WaitingSessions waitingSessions = new WaitingSessions();
  private final LoopContext context;
  private final int[] holderCounts;
  private int requestCount;

  BatchPool(LoopContext context) {
    this.context = context;
    holderCounts = new int[context.cluster().getShardCount()];
  }

  /** Returns the number of requests in batches that are not released. */
  int getRequestCount() {
    return requestCount;
  }

  /** Returns the number of credentials that have an unanswered request for {@code shard}. */
  int getHolderCount(int shard) {
    return holderCounts[shard];
  }

  /** Counts a request that {@code session} has sent (1) or got an answer to (-1). */
  void addRequestCount(Session session, int shard, int change) {
    int previousCount = session.getUsage().getRequestCount(shard);
    session.addRequestCount(shard, change);
    holderCounts[shard] += Math.min(previousCount + change, 1) - Math.min(previousCount, 1);
  }

  void countRequest() {
    requestCount++;
  }

  PendingBatch acquireBatch(int shard, long tick) {
    PendingBatch batch =
        freeBatches.isEmpty()
            ? new PendingBatch(context, this, waitingSessions)
            : freeBatches.removeLast();
    batch.reset(shard, tick);
    return batch;
  }

  void releaseBatch(PendingBatch batch) {
    if (!batch.isAnswered()) {
      throw new IllegalStateException("a released batch has unanswered requests");
    }
    requestCount -= batch.getRequestCount();
    if (freeBatches.size() < MAX_FREE_BATCHES) {
      freeBatches.addLast(batch);
    }
  }
}
