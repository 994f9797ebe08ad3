package com.rivanne.fix.reports;

import com.rivanne.fix.message.RequestKey;
import com.rivanne.protocol.OrderIds;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The orders whose reports a session has seen most recently. Owned by the event loop. */
public final class OrderCache {
  private static final int GUARANTEED_LIVE_ORDERS = 2048;
  // Kept so that a status, which travels on another connection, cannot contradict a final report.
  public static final int MAX_ENDED_ORDERS = 1024;

  private final Semaphore sharedPermits;
  private final SequencedMap<Long, TrackedOrder> liveOrders = new LinkedHashMap<>();
  private final SequencedMap<Long, TrackedOrder> endedOrders = new LinkedHashMap<>();
  private final Map<RequestKey, TrackedOrder> ordersByKey = new HashMap<>();
  private int permitCount;

  /** Each live order beyond the guaranteed number takes one of {@code sharedPermits}. */
  OrderCache(Semaphore sharedPermits) {
    this.sharedPermits = sharedPermits;
  }

  @Nullable
  public TrackedOrder findOrder(long orderId) {
    Long key = toKey(orderId);
    TrackedOrder order = liveOrders.get(key);
    return order != null ? order : endedOrders.get(key);
  }

  /** Returns the order whose last ExecutionReport had the client order ID of {@code key}. */
  @Nullable
  public TrackedOrder findOrder(RequestKey key) {
    return ordersByKey.get(key);
  }

  /** Indexes {@code order} by its current client order ID instead of {@code previousId}. */
  void updateKey(TrackedOrder order, String previousId) {
    RequestKey key = order.getKey();
    ordersByKey.remove(key.withClientOrderId(previousId), order);
    // The order may have been evicted while its report was queued.
    if (order.equals(findOrder(order.getOrderId()))) {
      ordersByKey.put(key, order);
    }
  }

  void putOrder(long orderId, TrackedOrder order, boolean live) {
    Long key = toKey(orderId);
    liveOrders.remove(key);
    (live ? liveOrders : endedOrders).put(key, order);
    if (endedOrders.size() > MAX_ENDED_ORDERS) {
      evictOldest(endedOrders);
    }
    if (liveOrders.size() > GUARANTEED_LIVE_ORDERS + permitCount) {
      if (sharedPermits.tryAcquire()) {
        permitCount++;
      } else {
        evictOldest(liveOrders);
      }
    }
  }

  public void releasePermits() {
    sharedPermits.release(permitCount);
    permitCount = 0;
  }

  private void evictOldest(SequencedMap<Long, TrackedOrder> orders) {
    TrackedOrder evicted = orders.pollFirstEntry().getValue();
    ordersByKey.remove(evicted.getKey(), evicted);
  }

  /** Moves the shard out of the low bits, which choose the bucket. */
  private static Long toKey(long orderId) {
    return Long.rotateRight(orderId, Integer.numberOfTrailingZeros(OrderIds.MAX_SHARD_COUNT));
  }
}
