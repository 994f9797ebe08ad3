package com.rivanne.matching;

import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.matching.credit.ExposureTable;
import com.rivanne.matching.credit.ShardCredit;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;

/**
 * Checks a new order or a replace against its firm's credit limits, at the price of the {@link
 * OrderValuer}. Owned by the shard's event loop.
 */
final class CreditChecker {
  private final OrderStore orders;
  private final OrderValuer valuer;
  private final ExposureTracker exposures;
  private final ShardCredit credit;
  private final ExposureTable table;

  CreditChecker(Markets markets, OrderValuer valuer, ExposureTracker exposures) {
    orders = markets.getOrders();
    this.valuer = valuer;
    this.exposures = exposures;
    credit = exposures.getCredit();
    table = credit.getTable();
  }

  /**
   * The last check of the previewed {@code request}, which the caller must accept if the result is
   * {@link Reason#NONE}.
   *
   * @param quantity what the request can trade or rest
   * @param replacedOrder the order that it takes out of the book, or {@link OrderStore#NONE}
   */
  Reason admitOrder(OrderRequest request, OrderBook book, long quantity, int replacedOrder) {
    return table.isLimited(request.getFirm()) && quantity > 0
        ? admitLimitedOrder(request, book, quantity, replacedOrder)
        : Reason.NONE;
  }

  private Reason admitLimitedOrder(
      OrderRequest request, OrderBook book, long quantity, int replacedOrder) {
    long price = valuer.findPrice(request, book);
    exposures.setAdmittedPrice(price);
    if (price == Prices.NONE && book.isCollecting()) {
      return Reason.NO_REFERENCE_PRICE;
    }
    long increase = ExposureTracker.computeValue(price, quantity);
    if (replacedOrder != OrderStore.NONE) {
      increase -=
          ExposureTracker.computeValue(
              exposures.getCountedPrice(replacedOrder), orders.getRemainingQuantity(replacedOrder));
    }
    return increase > 0 ? credit.admitIncrease(request, increase) : Reason.NONE;
  }
}
