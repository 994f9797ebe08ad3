package com.rivanne.client;

import com.rivanne.protocol.OrderRequest;

/** A request of a {@link ShardSender} that has no result yet. */
final class PendingRequest {
  final OrderRequest request = new OrderRequest();
  final long correlationId;
  final long deadlineNs;

  /** An attempt on the current connection awaits its answer. */
  boolean inFlight;

  /** An earlier attempt may have been applied, so a refusal no longer proves "did nothing". */
  boolean possiblyApplied;

  /** The latest attempt was sent after the deadline, so its answer is the result. */
  boolean lastAttempt;

  PendingRequest(long correlationId, long deadlineNs) {
    this.correlationId = correlationId;
    this.deadlineNs = deadlineNs;
  }
}
