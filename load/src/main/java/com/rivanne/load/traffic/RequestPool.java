package com.rivanne.load.traffic;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * Reference-counted {@link TrackedRequest}s. Collections hold their pool indexes rather than
 * references, which spares the garbage collector's write barrier. Owned by one event loop.
 */
final class RequestPool {
  private final List<TrackedRequest> requests = new ArrayList<>();
  private final IntArrayList freeIndexes = new IntArrayList();

  /** Returns an unreferenced request, which the caller must retain. */
  TrackedRequest allocateRequest() {
    if (freeIndexes.isEmpty()) {
      freeIndexes.pushInt(requests.size());
      requests.add(new TrackedRequest(requests.size()));
    }
    TrackedRequest request = requests.get(freeIndexes.popInt());
    request.resetOutcome();
    return request;
  }

  TrackedRequest getRequest(int poolIndex) {
    return requests.get(poolIndex);
  }

  int getCapacity() {
    return requests.size();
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
}
