package com.rivanne.client;

import com.rivanne.protocol.OrderRequest;

/** A pooled request that has no result yet. */
final class PendingRequest {
  final OrderRequest request = new OrderRequest();
  long correlationId;
  long deadlineNs;

  /** An attempt on the current connection awaits its answer. */
  boolean inFlight;

  /** An earlier attempt may have been applied, so a refusal no longer proves "did nothing". */
  boolean possiblyApplied;

  /** The latest attempt was sent after the deadline, so its answer is the result. */
  boolean lastAttempt;

  void initialize(OrderRequest source, long newCorrelationId, long newDeadlineNs) {
    request.copyFrom(source);
    correlationId = newCorrelationId;
    deadlineNs = newDeadlineNs;
    inFlight = false;
    possiblyApplied = false;
    lastAttempt = false;
  }
}
