package com.rivanne.fix;

import com.rivanne.protocol.OrderIds;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the trading day of an order from below, which its reports do not give. A shard's order IDs
 * rise, so one order of a day covers all later ones. Owned by the event loop.
 */
final class OrderDays {
  private record FirstOrder(int tradingDay, long orderId) {}

  private final Map<Integer, FirstOrder> firstOrdersByShard = new HashMap<>();

  void addOrder(long orderId, int tradingDay) {
    firstOrdersByShard.merge(
        OrderIds.getShard(orderId),
        new FirstOrder(tradingDay, orderId),
        (known, added) ->
            tradingDay > known.tradingDay()
                    || (tradingDay == known.tradingDay() && orderId < known.orderId())
                ? added
                : known);
  }

  /** Returns true only if no day before {@code tradingDay} can have accepted the order. */
  boolean isAcceptedSince(long orderId, int tradingDay) {
    FirstOrder first = firstOrdersByShard.get(OrderIds.getShard(orderId));
    return first != null && first.tradingDay() == tradingDay && orderId >= first.orderId();
  }
}
