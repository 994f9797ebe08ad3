package com.rivanne.client;

import java.util.List;

/**
 * The answer to an {@link OrderQuery}.
 *
 * @param orders for each instrument, the latest use of the ID
 * @param archivedDay the days through this one were not searched; 0 if none was left out
 */
public record OrderMatches(List<OrderState> orders, int archivedDay) {
  public OrderMatches {
    orders = List.copyOf(orders);
  }
}
