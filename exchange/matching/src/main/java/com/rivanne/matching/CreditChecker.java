package com.rivanne.matching;

import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.matching.credit.ExposureTable;
import com.rivanne.matching.credit.ShardCredit;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;

/**
 * Checks a new order or a replace against its firm's credit limits, at the highest price at which
 * it can trade or rest. Owned by the shard's event loop.
 */
final class CreditChecker {
  private final Markets markets;
  private final OrderStore orders;
  private final MatchPreview preview;
  private final ExposureTracker exposures;
  private final ShardCredit credit;
  private final ExposureTable table;

  CreditChecker(Markets markets, MatchPreview preview, ExposureTracker exposures) {
    this.markets = markets;
    orders = markets.getOrders();
    this.preview = preview;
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
    long price =
        request.getOrderType() == OrderType.LIMIT && !book.isCollecting() && !book.hasRanges()
            // Sides are unpredictable, so a mask leaves the best bid only to a sell.
            ? Math.max(request.getPrice(), book.getBestPrice(Side.BUY) & -request.getSideCode())
            : findHighestPrice(request, book);
    if (price == Prices.NONE && book.isCollecting()) {
      return Reason.NO_REFERENCE_PRICE;
    }
    long increase = ExposureTracker.computeValue(price, quantity);
    if (replacedOrder != OrderStore.NONE) {
      increase -=
          ExposureTracker.computeValue(
              exposures.getCountedPrice(replacedOrder), orders.getRemainingQuantity(replacedOrder));
    }
    return increase > 0
        ? credit.admitIncrease(request.getFirm(), request.getSideCode(), increase)
        : Reason.NONE;
  }

  private long findHighestPrice(OrderRequest request, OrderBook book) {
    if (request.getOrderType() == OrderType.LIMIT && request.getSide() == Side.BUY) {
      return request.getPrice();
    }
    long price = Math.max(request.getPrice(), preview.findHighestFillPrice(request, book));
    boolean mayEnterAuction =
        book.isCollecting()
            || (book.hasRanges()
                && request.getTimeInForce() == TimeInForce.DAY
                && MatchPreview.canTradeWithoutBand(request, book));
    return mayEnterAuction
        ? Math.max(
            price, markets.getMarket(request.getInstrumentId()).getPrices().getReferencePrice())
        : price;
  }
}
