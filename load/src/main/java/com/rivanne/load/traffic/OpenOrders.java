package com.rivanne.load.traffic;

import java.util.SplittableRandom;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The orders for which a fill may still arrive. Those that are believed to rest, and that no cancel
 * or replace names yet, can be drawn as targets. Owned by one event loop.
 */
final class OpenOrders {

  private final RequestPool pool;
  private final OrderIndex index;
  // Roughly from oldest to newest: a removal moves the last element into the gap.
  private final IntArrayList restingPoolIndexes = new IntArrayList();
  private final int[] prefetchedPoolIndexes = new int[OrderIndex.MAX_BATCH_SIZE];
  private final long[] removedKeys = new long[OrderIndex.MAX_BATCH_SIZE];

  OpenOrders(RequestPool pool, int expectedCount) {
    this.pool = pool;
    this.index = new OrderIndex(pool, expectedCount);
  }

  void addOrder(TrackedRequest order) {
    pool.retainRequest(order);
    index.addOrder(order);
  }

  @Nullable TrackedRequest findOrder(long key) {
    return key == RequestKeys.NONE ? null : index.findOrder(key);
  }

  /** Loads the orders of the first {@code count} keys into the CPU cache, one level at a time. */
  void prefetchOrders(long[] keys, int count) {
    for (int position = 0; position < count; position++) {
      prefetchedPoolIndexes[position] = index.predictPoolIndex(keys[position]);
    }
    for (int position = 0; position < count; position++) {
      pool.prefetchRequest(prefetchedPoolIndexes[position]);
    }
  }

  /** Pops {@code count} elements of {@code keys}, and removes their orders. */
  void removeOrders(LongArrayList keys, int count) {
    for (int remainingCount = count; remainingCount > 0; remainingCount -= removedKeys.length) {
      int batchSize = Math.min(remainingCount, removedKeys.length);
      for (int position = 0; position < batchSize; position++) {
        removedKeys[position] = keys.popLong();
      }
      prefetchOrders(removedKeys, batchSize);
      for (int position = 0; position < batchSize; position++) {
        removeOrder(removedKeys[position]);
      }
    }
  }

  /** Does nothing if the order is absent. */
  void removeOrder(long key) {
    TrackedRequest order = index.removeOrder(key);
    if (order != null) {
      unmarkResting(order);
      pool.releaseRequest(order);
    }
  }

  int getRestingCount() {
    return restingPoolIndexes.size();
  }

  void markResting(TrackedRequest order) {
    order.restingIndex = restingPoolIndexes.size();
    restingPoolIndexes.pushInt(order.poolIndex);
  }

  void unmarkResting(TrackedRequest order) {
    if (order.restingIndex == TrackedRequest.NOT_RESTING) {
      return;
    }
    int lastPoolIndex = restingPoolIndexes.popInt();
    if (lastPoolIndex != order.poolIndex) {
      restingPoolIndexes.setInt(order.restingIndex, lastPoolIndex);
      pool.getRequest(lastPoolIndex).restingIndex = order.restingIndex;
    }
    order.restingIndex = TrackedRequest.NOT_RESTING;
  }

  /** Draws one of the newest {@code maxCandidateCount} resting orders. */
  @Nullable TrackedRequest drawRestingOrder(int maxCandidateCount, SplittableRandom random) {
    int restingCount = restingPoolIndexes.size();
    if (restingCount == 0) {
      return null;
    }
    int age = random.nextInt(Math.min(restingCount, maxCandidateCount));
    return pool.getRequest(restingPoolIndexes.getInt(restingCount - 1 - age));
  }
}
