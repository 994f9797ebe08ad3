package com.rivanne.load.traffic;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Retains a bounded selection of past requests. Use only one of the two ways to add to it. */
final class RequestSample {
  private final RequestPool pool;
  private final int capacity;
  private final IntArrayList poolIndexes = new IntArrayList();
  private long offeredCount;

  RequestSample(RequestPool pool, int capacity) {
    this.pool = pool;
    this.capacity = capacity;
  }

  /** Keeps the most recent requests. */
  void addAsMostRecent(TrackedRequest request) {
    if (capacity > 0) {
      storeRequest((int) (offeredCount++ % capacity), request);
    }
  }

  /** Keeps each request ever offered with equal probability, by reservoir sampling. */
  void addToReservoir(TrackedRequest request, SplittableRandom random) {
    if (capacity > 0) {
      long index = offeredCount < capacity ? offeredCount : random.nextLong(offeredCount + 1);
      offeredCount++;
      if (index < capacity) {
        storeRequest((int) index, request);
      }
    }
  }

  @Nullable TrackedRequest drawRequest(SplittableRandom random) {
    return poolIndexes.isEmpty()
        ? null
        : pool.getRequest(poolIndexes.getInt(random.nextInt(poolIndexes.size())));
  }

  /** Visits up to {@code maxCount} of the most recent requests, oldest first. */
  void forEachMostRecent(int maxCount, Consumer<TrackedRequest> action) {
    for (int age = Math.min(maxCount, poolIndexes.size()); age > 0; age--) {
      action.accept(pool.getRequest(poolIndexes.getInt((int) ((offeredCount - age) % capacity))));
    }
  }

  private void storeRequest(int index, TrackedRequest request) {
    pool.retainRequest(request);
    if (index == poolIndexes.size()) {
      poolIndexes.addInt(request.poolIndex);
    } else {
      pool.releaseRequest(pool.getRequest(poolIndexes.setInt(index, request.poolIndex)));
    }
  }
}
