package com.rivanne.client;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An order, or a rejected request, that a query found.
 *
 * @param orderId 0 for a rejected request
 * @param reason why the request was rejected, or {@link Reason#NONE}
 * @param tradingDay the day that recorded the order or the rejection
 * @param side null for a rejected request
 * @param price the latest limit; null for a market order or a rejected request
 * @param remainingQuantity 0 unless the order is live
 * @param time when the order was accepted, which a replace does not change; null for a rejected
 *     request, and before cluster version 2
 * @param cancelCause {@link CancelCause#NONE} unless a cancellation ended the order
 */
public record OrderState(
    String instrument,
    long orderId,
    OrderStatus status,
    Reason reason,
    long filledQuantity,
    int tradingDay,
    @Nullable Side side,
    @Nullable BigDecimal price,
    long remainingQuantity,
    @Nullable Instant time,
    CancelCause cancelCause) {}
