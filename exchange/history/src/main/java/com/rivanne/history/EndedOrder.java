package com.rivanne.history;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Side;

/**
 * The final state of an order that is no longer live.
 *
 * @param clientOrderId the ID of the request that created or last replaced the order
 * @param quantity the most recent total quantity
 */
public record EndedOrder(
    long orderId,
    int firm,
    int instrumentId,
    ClientOrderId clientOrderId,
    Side side,
    long price,
    long quantity,
    OrderStatus status,
    long filledQuantity,
    CancelCause cancelCause) {}
