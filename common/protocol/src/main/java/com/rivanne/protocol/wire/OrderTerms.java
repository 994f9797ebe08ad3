package com.rivanne.protocol.wire;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Side;

/**
 * What a query tells of an accepted order.
 *
 * @param price its latest limit in units of 0.0001, or 0 for a market order
 * @param remainingQuantity 0 unless the order is live
 * @param timeUs when the order was accepted, or 0 if that has no time
 * @param cancelCause {@link CancelCause#NONE} unless a cancellation ended the order
 */
public record OrderTerms(
    Side side, long price, long remainingQuantity, long timeUs, CancelCause cancelCause) {
  public OrderTerms(Side side, long price, long remainingQuantity) {
    this(side, price, remainingQuantity, 0, CancelCause.NONE);
  }
}
