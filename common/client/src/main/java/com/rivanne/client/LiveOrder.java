package com.rivanne.client;

import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A resting order.
 *
 * @param clientOrderId the ID of the request that created or last replaced it
 * @param price zero for a market order, which rests only in an auction
 * @param quantity the total, fills included
 * @param time when it was accepted, which a replace does not change; null before cluster version 2
 */
public record LiveOrder(
    String instrument,
    long orderId,
    String clientOrderId,
    Side side,
    BigDecimal price,
    long quantity,
    long remainingQuantity,
    @Nullable Instant time) {
  LiveOrder withRemainingQuantity(long value) {
    return new LiveOrder(instrument, orderId, clientOrderId, side, price, quantity, value, time);
  }
}
