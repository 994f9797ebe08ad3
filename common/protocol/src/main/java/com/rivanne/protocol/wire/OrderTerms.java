package com.rivanne.protocol.wire;

import com.rivanne.protocol.Side;

/**
 * What a query tells of an accepted order.
 *
 * @param price its latest limit in units of 0.0001, or 0 for a market order
 * @param remainingQuantity 0 unless the order is live
 * @param timeUs in a listing, when the order was accepted; otherwise 0
 */
public record OrderTerms(Side side, long price, long remainingQuantity, long timeUs) {
  public OrderTerms(Side side, long price, long remainingQuantity) {
    this(side, price, remainingQuantity, 0);
  }
}
