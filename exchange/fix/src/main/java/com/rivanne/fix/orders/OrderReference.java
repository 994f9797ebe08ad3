package com.rivanne.fix.orders;

import com.rivanne.fix.message.RequestKey;
import com.rivanne.protocol.OrderIds;

/**
 * The order that a request names: by OrigClOrdID if it has one, and otherwise by ClOrdID.
 *
 * @param orderId the OrderID that the request states, {@link OrderIds#NONE} or {@link #INVALID_ID}
 * @param tradingDay the last day whose orders count, because a later one can reuse the ID
 */
record OrderReference(RequestKey key, int instrumentId, int shard, long orderId, int tradingDay) {

  /** Stands for an OrderID that the venue cannot have assigned. */
  static final long INVALID_ID = -1;

  /** Names the latest order with the ID. */
  OrderReference(RequestKey key, int instrumentId, int shard, long orderId) {
    this(key, instrumentId, shard, orderId, Integer.MAX_VALUE);
  }

  OrderReference withTradingDay(int day) {
    return new OrderReference(key, instrumentId, shard, orderId, day);
  }
}
