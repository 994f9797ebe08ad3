package com.rivanne.protocol.wire;

import com.rivanne.protocol.ClientOrderId;

/** Looks up a firm's order by {@code orderId} or, if that is 0, by {@code clientOrderId}. */
public record Query(
    long queryId, int firm, int instrumentId, long orderId, ClientOrderId clientOrderId) {
  public static final int ANY_INSTRUMENT = -1;

  /** With an order ID only: matches the order if the credential may act for its firm. */
  public static final int ANY_FIRM = 0;
}
