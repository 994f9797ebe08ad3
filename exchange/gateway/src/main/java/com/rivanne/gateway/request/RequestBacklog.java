package com.rivanne.gateway.request;

import com.rivanne.gateway.session.CredentialUsage;
import java.util.ArrayDeque;

/**
 * The requests of one credential for one shard that wait for its window, oldest first. Loop-owned.
 */
final class RequestBacklog {
  private final ArrayDeque<PendingBatch> batches = new ArrayDeque<>();
  private final CredentialUsage usage;
  private final int shard;
  private int requestCount;

  RequestBacklog(CredentialUsage usage, int shard) {
    this.usage = usage;
    this.shard = shard;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  int getRequestCount() {
    return requestCount;
  }

  PendingBatch removeLastBatch() {
    requestCount -= batches.getLast().getRequestCount();
    return batches.removeLast();
  }

  /** Counts one more request, and returns the batches to which the caller must append it. */
  ArrayDeque<PendingBatch> reserveRequest() {
    requestCount++;
    return batches;
  }

  /**
   * Moves whole batches to {@code target} while the window has space. Batches created through
   * {@code expiredTick}, and those of a revoked credential, move in any case, for the caller to
   * refuse.
   */
  void moveBatches(ArrayDeque<PendingBatch> target, long expiredTick) {
    while (!batches.isEmpty()
        && (usage.getRequestCount(shard) - requestCount < usage.getRequestWindow()
            || usage.isRevoked()
            || batches.getFirst().getCreationTick() <= expiredTick)) {
      requestCount -= batches.getFirst().getRequestCount();
      target.addLast(batches.removeFirst());
    }
  }
}
