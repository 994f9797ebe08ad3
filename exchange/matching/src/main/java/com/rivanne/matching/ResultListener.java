package com.rivanne.matching;

import com.rivanne.protocol.Reason;

/** Receives exactly one result for each request of an entry, in order. */
@FunctionalInterface
public interface ResultListener {
  /** For a replica that answers no gateway. */
  ResultListener DISCARD = (_, _, _) -> {};

  /**
   * {@code orderId} is {@code OrderIds.NONE} unless the request was accepted. For a mass cancel it
   * is the number of cancelled orders. {@code tradingDay} is the day that recorded the result, or 0
   * if none did.
   */
  void onResult(Reason reason, long orderId, int tradingDay);
}
