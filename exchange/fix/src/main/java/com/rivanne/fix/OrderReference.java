package com.rivanne.fix;

import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import org.jspecify.annotations.Nullable;

/**
 * The order that a request names: by OrigClOrdID if it has one, and otherwise by ClOrdID.
 *
 * @param side the Side that the request states, or null if that is neither buy nor sell
 * @param orderId the OrderID that the request states, {@link OrderIds#NONE} or {@link #INVALID_ID}
 * @param tradingDay that of the request, whose ID a later day can give to another order
 */
record OrderReference(
    RequestKey key,
    int instrumentId,
    int shard,
    @Nullable Side side,
    long orderId,
    int tradingDay) {
  /** Stands for an OrderID that the venue cannot have assigned. */
  static final long INVALID_ID = -1;

  /** Names the latest order with the ID. */
  OrderReference(RequestKey key, int instrumentId, int shard, @Nullable Side side, long orderId) {
    this(key, instrumentId, shard, side, orderId, Integer.MAX_VALUE);
  }

  OrderReference withTradingDay(int day) {
    return new OrderReference(key, instrumentId, shard, side, orderId, day);
  }

  /** Returns how this reference contradicts {@code order}, or null if it does not. */
  @Nullable InvalidFieldException findMismatch(TrackedOrder order) {
    if (orderId != OrderIds.NONE && orderId != order.getOrderId()) {
      return new InvalidFieldException(
          "OrderID (37) must be %d for OrigClOrdID (41) '%s'"
              .formatted(order.getOrderId(), key.clientOrderId()));
    }
    return side == order.getSide()
        ? null
        : new InvalidFieldException(Reason.SIDE_MISMATCH, Reason.SIDE_MISMATCH.getLabel());
  }
}
