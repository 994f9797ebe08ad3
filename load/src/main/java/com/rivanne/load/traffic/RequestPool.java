package com.rivanne.load.traffic;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Reference-counted {@link TrackedRequest}s. Collections hold their pool indexes rather than
 * references, which spares the garbage collector's write barrier. Owned by one event loop.
 */
final class RequestPool {
  private static final int GROWTH_COUNT = 64;
  private static final int PREFETCH_COUNT = 32;

  private final IntArrayList freeIndexes = new IntArrayList();
  // Not a List, whose type check would wait for each element's header. Never empty.
  private TrackedRequest[] requests = new TrackedRequest[GROWTH_COUNT];
  private int capacity;

  // Keeps the JIT compiler from removing the loads of prefetchRequest.
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  RequestPool() {
    createRequests();
  }

  /** Returns an unreferenced request, which the caller must retain. */
  TrackedRequest allocateRequest() {
    if (freeIndexes.isEmpty()) {
      createRequests();
    }
    if (freeIndexes.size() % PREFETCH_COUNT == 0) {
      for (int depth = 1; depth <= PREFETCH_COUNT; depth++) {
        prefetchRequest(freeIndexes.getInt(freeIndexes.size() - depth));
      }
    }
    TrackedRequest request = requests[freeIndexes.popInt()];
    request.resetOutcome();
    return request;
  }

  TrackedRequest getRequest(int poolIndex) {
    return requests[poolIndex];
  }

  /** Loads a request into the CPU cache. The misses of consecutive calls overlap. */
  void prefetchRequest(int poolIndex) {
    TrackedRequest request = requests[poolIndex];
    // HotSpot orders fields by size, so these lie at the start, the middle and the end.
    prefetchSink += request.key + request.successorKey + request.phaseIndex;
  }

  int getCapacity() {
    return capacity;
  }

  void retainRequest(TrackedRequest request) {
    request.referenceCount++;
  }

  void releaseRequest(TrackedRequest request) {
    if (request.referenceCount == 0) {
      throw new IllegalStateException("request " + request.poolIndex + " is already free");
    }
    if (--request.referenceCount == 0) {
      freeIndexes.pushInt(request.poolIndex);
    }
  }

  private void createRequests() {
    if (capacity == requests.length) {
      requests = Arrays.copyOf(requests, 2 * capacity);
    }
    for (int count = 0; count < GROWTH_COUNT; count++) {
      requests[capacity] = new TrackedRequest(capacity);
      freeIndexes.pushInt(capacity++);
    }
  }
}
