package com.rivanne.client;

import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;

/**
 * An order, or a rejected request, that a query found.
 *
 * @param orderId 0 for a rejected request
 * @param reason why the request was rejected, or {@link Reason#NONE}
 * @param tradingDay the day that recorded the order or the rejection
 */
public record OrderState(
    String instrument,
    long orderId,
    OrderStatus status,
    Reason reason,
    long filledQuantity,
    int tradingDay) {}
