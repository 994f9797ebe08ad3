package com.rivanne.client;

import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;

/** The unused {@link PendingRequest}s of one event loop, which owns them. */
final class PendingRequestPool {
  private static final int MAX_FREE_COUNT = 1 << 17;
  private static final int PREFETCH_COUNT = 16;

  // A stack, so that the request reused next is the one most likely to be in the CPU cache.
  private PendingRequest[] freeRequests = new PendingRequest[PREFETCH_COUNT];
  private int freeCount;

  // Keeps the JIT compiler from removing the loads of prefetchNextRequests.
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  PendingRequest acquireRequest() {
    if (freeCount == 0) {
      return new PendingRequest();
    }
    if (freeCount % PREFETCH_COUNT == 0) {
      prefetchNextRequests();
    }
    return freeRequests[--freeCount];
  }

  void releaseRequest(PendingRequest pending) {
    if (freeCount == MAX_FREE_COUNT) {
      return;
    }
    if (freeCount == freeRequests.length) {
      freeRequests = Arrays.copyOf(freeRequests, 2 * freeCount);
    }
    freeRequests[freeCount++] = pending;
  }

  /** Their terms were last used a round trip ago. In one short loop, the cache misses overlap. */
  private void prefetchNextRequests() {
    for (int index = freeCount - PREFETCH_COUNT; index < freeCount; index++) {
      OrderRequest request = freeRequests[index].request;
      prefetchSink +=
          request.getClientOrderId().getNumber() + request.getOriginalClientOrderId().getNumber();
    }
  }
}
