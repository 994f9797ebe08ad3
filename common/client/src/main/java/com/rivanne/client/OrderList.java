package com.rivanne.client;

import java.util.List;

/**
 * A firm's live orders, by instrument and then oldest first.
 *
 * @param cursor a subscription from it delivers exactly the reports that {@code orders} do not
 *     reflect
 */
public record OrderList(List<LiveOrder> orders, ReportCursor cursor) {
  public OrderList {
    orders = List.copyOf(orders);
  }
}
