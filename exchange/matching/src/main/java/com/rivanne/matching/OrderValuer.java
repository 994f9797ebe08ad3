package com.rivanne.matching;

import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import org.jspecify.annotations.Nullable;

/**
 * Finds the price at which every limit on values counts a new order or a replace: the highest at
 * which it trades or rests. Owned by the shard's event loop.
 */
final class OrderValuer {
  private final Markets markets;
  private final OrderStore orders;
  private final MatchPreview preview;
  private final ExposureTracker exposures;
  private @Nullable LegacyOrderValuer legacy;

  OrderValuer(Markets markets, MatchPreview preview, ExposureTracker exposures) {
    this.markets = markets;
    orders = markets.getOrders();
    this.preview = preview;
    this.exposures = exposures;
    setRules(ShardRules.INITIAL);
  }

  void setRules(ShardRules rules) {
    legacy = rules.hasVersion6Rules() ? null : new LegacyOrderValuer(markets, preview);
  }

  /**
   * Returns true only if the previewed {@code request} counts at its limit price. Reads no order.
   */
  boolean hasLimitPrice(OrderRequest request, OrderBook book) {
    return request.getOrderType() == OrderType.LIMIT
        && (request.getSide() == Side.BUY
            || !(book.isCollecting() || MatchPreview.canTradeWithoutBand(request, book)));
  }

  /**
   * Returns why the previewed {@code request} violates {@code maxValue}, or {@link Reason#NONE}.
   */
  Reason checkValue(OrderRequest request, OrderBook book, long maxValue) {
    if (legacy != null) {
      return legacy.checkValue(request, book, maxValue);
    }
    long price = findPrice(request, book);
    if (price == Prices.NONE && book.isCollecting()) {
      return Reason.NO_REFERENCE_PRICE;
    }
    return price > maxValue / request.getQuantity() ? Reason.FIRM_VALUE_LIMIT : Reason.NONE;
  }

  /**
   * Returns the price of the previewed {@code request}. It is {@link Prices#NONE} for a market
   * order that gets no fill, or that enters an auction without a reference price.
   */
  long findPrice(OrderRequest request, OrderBook book) {
    if (legacy != null) {
      return legacy.findCreditPrice(request, book);
    }
    if (hasLimitPrice(request, book)) {
      return request.getPrice();
    }
    long fillPrice = preview.findExactFillPrice(request, book);
    long price = Math.max(request.getPrice(), fillPrice);
    if (book.isCollecting()) {
      return Math.max(price, findAuctionPrice(request, book));
    }
    if (request.getTimeInForce() != TimeInForce.DAY
        || !preview.crossesBeyondRanges(request, book)) {
      return price;
    }
    // A remainder starts a volatility auction, in which it meets the orders beyond the range.
    price = Math.max(price, preview.findFillPriceWithoutRanges(request, book));
    // After a fill, the reference price is that of the last fill.
    return fillPrice == Prices.NONE ? Math.max(price, findAuctionPrice(request, book)) : price;
  }

  /** Returns the price that a sell or a market order can expect in an auction. */
  private long findAuctionPrice(OrderRequest request, OrderBook book) {
    long price = markets.getMarket(request.getInstrumentId()).getPrices().getReferencePrice();
    if (price == Prices.NONE
        && request.getOrderType() == OrderType.LIMIT
        && book.canTrade(Side.SELL, request.getPrice())) {
      price = book.getBestPrice(Side.BUY);
    }
    int order = request.hasOriginalId() ? markets.findOriginalOrder(request) : OrderStore.NONE;
    // A sell that has rested since before the auction stays at the price at which it counts.
    return order != OrderStore.NONE
            && book.isCollecting()
            && request.getQuantity() <= orders.getQuantity(order)
        ? Math.min(price, exposures.getCountedPrice(order))
        : price;
  }
}
