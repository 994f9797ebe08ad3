package com.rivanne.matching;

import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;

/** Values orders as before cluster version 6, in one way for each kind of limit. */
record LegacyOrderValuer(Markets markets, MatchPreview preview) {
  /**
   * Returns why the previewed {@code request} violates {@code maxValue}, or {@link Reason#NONE}.
   */
  Reason checkValue(OrderRequest request, OrderBook book, long maxValue) {
    if (preview.mayRestAsMarketOrder(request, book)) {
      long referencePrice =
          markets.getMarket(request.getInstrumentId()).getPrices().getReferencePrice();
      // Ranges without a reference are inactive.
      if (referencePrice == Prices.NONE && book.isCollecting()) {
        return Reason.NO_REFERENCE_PRICE;
      }
      if (referencePrice > maxValue / request.getQuantity()) {
        return Reason.FIRM_VALUE_LIMIT;
      }
    }
    return exceedsPrice(request, book, maxValue / request.getQuantity())
        ? Reason.FIRM_VALUE_LIMIT
        : Reason.NONE;
  }

  /** An order is valued at its limit or at the highest price at which it would trade. */
  private boolean exceedsPrice(OrderRequest request, OrderBook book, long maxPrice) {
    if (request.getOrderType() == OrderType.LIMIT
        && (request.getPrice() > maxPrice || request.getSide() == Side.BUY)) {
      return request.getPrice() > maxPrice;
    }
    return preview.tradesAbove(request, book, maxPrice);
  }

  /** Returns the price at which a credit limit counts the previewed {@code request}. */
  long findCreditPrice(OrderRequest request, OrderBook book) {
    return request.getOrderType() == OrderType.LIMIT && !book.isCollecting() && !book.hasRanges()
        ? Math.max(request.getPrice(), book.getBestPrice(Side.BUY) & -request.getSideCode())
        : findHighestPrice(request, book);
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
