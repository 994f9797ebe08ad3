package com.rivanne.load.traffic;

import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * An intrusive, chained hash table of requests by key. A firm's consecutive keys use adjacent
 * buckets, and an insertion reads no other request, so it rarely waits for a cache miss as a
 * general-purpose map does. See journal/load-generator.md.
 */
final class OrderIndex {
  static final int MAX_BATCH_SIZE = 128;

  private static final int END_OF_CHAIN = -1;

  private final RequestPool pool;
  // Added orders wait here, since the bucket misses overlap if they are linked in one loop.
  private final int[] unlinkedPoolIndexes = new int[MAX_BATCH_SIZE];
  private int unlinkedCount;
  private int[] buckets;
  private int orderCount;

  /**
   * The table is sized for {@code expectedCount}, since a rehash would delay scheduled requests.
   */
  OrderIndex(RequestPool pool, int expectedCount) {
    this.pool = pool;
    buckets = createBuckets(BitUtil.findNextPositivePowerOfTwo(2 * expectedCount + 1));
  }

  void addOrder(TrackedRequest order) {
    if (++orderCount > buckets.length) {
      growBuckets();
    }
    unlinkedPoolIndexes[unlinkedCount++] = order.poolIndex;
    if (unlinkedCount == MAX_BATCH_SIZE) {
      linkAddedOrders();
    }
  }

  /**
   * Returns the pool index of the first order that a search for {@code key} reads, or 0 if there is
   * none. Reads no request and does not branch.
   */
  int predictPoolIndex(long key) {
    return Math.max(0, buckets[computeBucket(key)]);
  }

  @Nullable TrackedRequest findOrder(long key) {
    linkAddedOrders();
    TrackedRequest order = getOrder(buckets[computeBucket(key)]);
    while (order != null && order.key != key) {
      order = getOrder(order.nextInBucket);
    }
    return order;
  }

  /** Returns the removed order, or null if it was absent. */
  @Nullable TrackedRequest removeOrder(long key) {
    linkAddedOrders();
    int bucket = computeBucket(key);
    TrackedRequest previous = null;
    TrackedRequest order = getOrder(buckets[bucket]);
    while (order != null && order.key != key) {
      previous = order;
      order = getOrder(order.nextInBucket);
    }
    if (order == null) {
      return null;
    }
    if (previous == null) {
      buckets[bucket] = order.nextInBucket;
    } else {
      previous.nextInBucket = order.nextInBucket;
    }
    orderCount--;
    return order;
  }

  private void linkAddedOrders() {
    while (unlinkedCount > 0) {
      linkOrder(pool.getRequest(unlinkedPoolIndexes[--unlinkedCount]));
    }
  }

  private void linkOrder(TrackedRequest order) {
    int bucket = computeBucket(order.key);
    order.nextInBucket = buckets[bucket];
    buckets[bucket] = order.poolIndex;
  }

  private void growBuckets() {
    int[] oldBuckets = buckets;
    buckets = createBuckets(2 * oldBuckets.length);
    for (int headPoolIndex : oldBuckets) {
      TrackedRequest order = getOrder(headPoolIndex);
      while (order != null) {
        TrackedRequest next = getOrder(order.nextInBucket);
        linkOrder(order);
        order = next;
      }
    }
  }

  private int computeBucket(long key) {
    return (int) (ClientOrderId.hashNumber(RequestKeys.getFirm(key)) + key) & (buckets.length - 1);
  }

  private @Nullable TrackedRequest getOrder(int poolIndex) {
    return poolIndex == END_OF_CHAIN ? null : pool.getRequest(poolIndex);
  }

  private static int[] createBuckets(int count) {
    int[] emptyBuckets = new int[count];
    Arrays.fill(emptyBuckets, END_OF_CHAIN);
    return emptyBuckets;
  }
}
