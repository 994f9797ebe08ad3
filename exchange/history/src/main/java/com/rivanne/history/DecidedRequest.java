package com.rivanne.history;

import com.rivanne.protocol.Reason;

/**
 * The final result under a client order ID.
 *
 * @param orderId the order that the request created, replaced or cancelled; {@code OrderIds.NONE}
 *     if it was rejected or is a mass cancel
 * @param tradingDay the day that recorded the result
 */
public record DecidedRequest(Reason reason, long orderId, int tradingDay) {}
