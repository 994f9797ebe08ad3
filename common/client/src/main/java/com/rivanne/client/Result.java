package com.rivanne.client;

import com.rivanne.protocol.Reason;

/**
 * The outcome of a request.
 *
 * @param orderId the venue's ID of the order, or 0 unless the request was accepted
 * @param tradingDay the day that recorded the result, which for a repeat is that of the first
 *     result. If none did, the day that the request carried, or 0 if it was never sent or the
 *     reason is {@link Reason#TRADING_DAY_REQUIRED}.
 */
public record Result(Request request, Reason reason, long orderId, int tradingDay)
    implements RequestOutcome {
  /** Creates a result without a day. */
  public Result(Request request, Reason reason, long orderId) {
    this(request, reason, orderId, 0);
  }
}
