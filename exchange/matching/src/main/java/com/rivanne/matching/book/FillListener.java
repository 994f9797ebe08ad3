package com.rivanne.matching.book;

import com.rivanne.protocol.OrderRequest;

/** Receives the fills of one incoming order, in execution order. */
@FunctionalInterface
public interface FillListener {
  /**
   * Reports a fill at the resting order's price. The remaining quantity of {@code restingOrder}
   * already reflects it; if that is zero, the handle is valid only during this call. The listener
   * must not change the book.
   *
   * @param fillSequence the number of the fill within its book, from 1
   */
  void onFill(
      OrderRequest incoming, int restingOrder, long fillSequence, long price, long quantity);
}
