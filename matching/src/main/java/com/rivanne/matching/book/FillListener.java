package com.rivanne.matching.book;

/** Receives the fills of one incoming order, in execution order. */
@FunctionalInterface
public interface FillListener {
  /**
   * Reports a fill at the resting order's price. The remaining quantity of {@code restingOrder}
   * already reflects it; if that is zero, the handle is valid only during this call. The listener
   * must not change the book.
   */
  void onFill(int restingOrder, long price, long quantity);
}
