package com.rivanne.fix.orders;

import com.rivanne.fix.reports.OrderCache;
import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.fix.reports.TrackedOrder;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The reported state of each order whose status is yet to be sent. The {@link OrderCache} may evict
 * it meanwhile, and the queried state would then contradict a report. Owned by the event loop.
 */
final class WatchedOrders {
  private static final int MAX_IDLE_CAPACITY = 1024;

  private final ReportRelay relay;
  private final Long2ObjectHashMap<Watch> watchesByOrderId = new Long2ObjectHashMap<>();

  private static final class Watch {
    private int count;
    private @Nullable TrackedOrder order;
  }

  WatchedOrders(ReportRelay relay) {
    this.relay = relay;
  }

  /** Each call needs one of {@link #removeWatch}. */
  void addWatch(long orderId) {
    Watch watch = watchesByOrderId.computeIfAbsent(orderId, (long _) -> new Watch());
    watch.count++;
    watch.order = findOrder(orderId);
  }

  void removeWatch(long orderId) {
    if (--Objects.requireNonNull(watchesByOrderId.get(orderId)).count == 0) {
      watchesByOrderId.remove(orderId);
      if (watchesByOrderId.isEmpty() && watchesByOrderId.capacity() > MAX_IDLE_CAPACITY) {
        watchesByOrderId.compact();
      }
    }
  }

  void onOrderChange(TrackedOrder order) {
    Watch watch = watchesByOrderId.get(order.getOrderId());
    if (watch != null) {
      watch.order = order;
    }
  }

  /** Returns an order as the last ExecutionReport described it, or null. */
  @Nullable TrackedOrder findOrder(long orderId) {
    TrackedOrder cached = relay.findOrder(orderId);
    Watch watch = watchesByOrderId.get(orderId);
    return cached != null || watch == null ? cached : watch.order;
  }
}
