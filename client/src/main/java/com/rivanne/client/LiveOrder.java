package com.rivanne.client;

import com.rivanne.protocol.Side;
import java.math.BigDecimal;

/**
 * A resting order.
 *
 * @param clientOrderId the ID of the request that created or last replaced it
 * @param quantity the total, fills included
 */
public record LiveOrder(
    String instrument,
    long orderId,
    String clientOrderId,
    Side side,
    BigDecimal price,
    long quantity,
    long remainingQuantity) {
  LiveOrder withRemainingQuantity(long value) {
    return new LiveOrder(instrument, orderId, clientOrderId, side, price, quantity, value);
  }
}
