package com.rivanne.load.traffic;

import java.util.SplittableRandom;
import org.agrona.collections.IntArrayList;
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
