package com.rivanne.client;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import org.jspecify.annotations.Nullable;

/**
 * Selects a firm's orders by one of their IDs.
 *
 * @param orderId 0 if {@code clientOrderId} is given
 * @param instrument null for every instrument
 */
public record OrderQuery(
    int firm, @Nullable String clientOrderId, long orderId, @Nullable String instrument) {

  public OrderQuery {
    if (clientOrderId == null ? orderId <= 0 : orderId != OrderIds.NONE) {
      throw new IllegalArgumentException(
          "expected either a positive orderId or a clientOrderId, found "
              + orderId
              + " and "
              + clientOrderId);
    }
    if (clientOrderId != null) {
      ClientOrderId.checkValid(clientOrderId);
    }
  }

  /** Without {@link #withInstrument}, this query needs an answer from every shard. */
  public static OrderQuery ofClientOrderId(int firm, String clientOrderId) {
    return new OrderQuery(firm, clientOrderId, OrderIds.NONE, null);
  }

  public static OrderQuery ofOrderId(int firm, long orderId) {
    return new OrderQuery(firm, null, orderId, null);
  }

  public OrderQuery withInstrument(String symbol) {
    return new OrderQuery(firm, clientOrderId, orderId, symbol);
  }
}
