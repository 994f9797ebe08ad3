package com.rivanne.gateway.request;

import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.session.SessionTable;
import java.util.ArrayDeque;

/** Recycles the batches of all shards of one loop and counts their requests. Loop-owned. */
public final class BatchPool {
  private static final int REQUESTS_PER_FREE_BATCH = 512;

  // A stack, so that the next batch is one that is still in the cache.
  private final ArrayDeque<PendingBatch> freeBatches = new ArrayDeque<>();
  private final SessionTable sessions;
  private final LoopContext context;
  private final CreditRetries creditRetries;
  private final int maxFreeBatchCount;
  private int requestCount;

  public BatchPool(LoopContext context, SessionTable sessions) {
    this.context = context;
    maxFreeBatchCount = context.limits().maxRequests() / REQUESTS_PER_FREE_BATCH;
    this.sessions = sessions;
    creditRetries = new CreditRetries(context);
  }

  CreditRetries getCreditRetries() {
    return creditRetries;
  }

  /** Returns the number of requests that are queued, or await a leader's result. */
  int getRequestCount() {
    return requestCount;
  }

  void countRequest() {
    requestCount++;
  }

  void uncountRequests(int removedCount) {
    requestCount -= removedCount;
  }

  PendingBatch acquireBatch(int shard, long tick) {
    PendingBatch batch =
        freeBatches.isEmpty()
            ? new PendingBatch(context, sessions, creditRetries)
            : freeBatches.removeLast();
    batch.reset(shard, tick);
    return batch;
  }

  void releaseBatch(PendingBatch batch) {
    if (!batch.isAbandoned() && batch.getOutstandingCount() > 0) {
      throw new IllegalStateException("a released batch has unanswered requests");
    }
    if (freeBatches.size() < maxFreeBatchCount) {
      freeBatches.addLast(batch);
    }
  }
}
