package com.rivanne.matching;

import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;

/** The checks of a new order or a replace that do not depend on the book. */
final class OrderValidator {
  private OrderValidator() {}

  /** Returns the reason to reject {@code request}, or {@link Reason#NONE}. */
  static Reason validateTerms(OrderRequest request, OrderBook book) {
    long price = request.getPrice();
    // A replace must be able to rest.
    if (request.countOriginalIds() > request.countRestingTerms()) {
      return Reason.CONFLICTING_OPTIONS;
    }
    if (!Limits.isValidQuantity(request.getQuantity())) {
      return Reason.INVALID_QUANTITY;
    }
    if (request.getOrderType() == OrderType.MARKET) {
      // The notional of each fill is bounded by that of the resting order.
      return price == Prices.NONE ? Reason.NONE : Reason.CONFLICTING_OPTIONS;
    }
    if (!Limits.isValidPrice(price)) {
      return Reason.INVALID_PRICE;
    }
    if (!book.isOnTick(price)) {
      return Reason.PRICE_OFF_TICK;
    }
    return Limits.isValidNotional(price, request.getQuantity())
        ? Reason.NONE
        : Reason.NOTIONAL_TOO_LARGE;
  }
}
