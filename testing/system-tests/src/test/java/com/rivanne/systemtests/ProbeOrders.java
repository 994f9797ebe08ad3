package com.rivanne.systemtests;

import com.rivanne.client.OrderQuery;
import com.rivanne.client.Request;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;

/** Creates orders that the load may trade with, but never fills completely. */
final class ProbeOrders {
  private static final int FIRM = 1;
  private static final BigDecimal PRICE = new BigDecimal("0.01");
  private static final long QUANTITY = 1_000_000_000;
  private static final AtomicLong NEXT_ID = new AtomicLong();

  private ProbeOrders() {}

  /** Returns an order for {@code shard} with a new client order ID. */
  static Request createOrder(int shard) {
    String symbol = String.format(Locale.ROOT, "RV%04d", shard + 1);
    return Request.createLimitOrder(
        FIRM, "probe-" + NEXT_ID.incrementAndGet(), symbol, Side.BUY, PRICE, QUANTITY);
  }

  static Request createCancel(Request order) {
    return order.toCancel("cancel-" + order.clientOrderId());
  }

  static OrderQuery createQuery(Request order) {
    return OrderQuery.ofClientOrderId(FIRM, order.clientOrderId())
        .withInstrument(order.instrument());
  }
}
