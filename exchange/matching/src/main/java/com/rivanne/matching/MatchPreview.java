package com.rivanne.matching;

import com.rivanne.matching.book.LevelVisitor;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Predicts what an incoming order would trade, and changes no book. Every rule that depends on that
 * asks here, and an order that no rule asks about reads nothing. Owned by the shard's event loop.
 *
 * <p>Methods take the request and its book, because storing them would cost each order two write
 * barriers.
 */
final class MatchPreview {
  // Before cluster version 4, a fill-or-kill order that needs more resting orders is killed.
  private static final int VERSION_3_FILL_OR_KILL_DEPTH = 1024;

  private final Markets markets;
  private final OrderStore orders;
  private final IntArrayList ownOrders = new IntArrayList();
  private int maxFillOrKillDepth = VERSION_3_FILL_OR_KILL_DEPTH;
  private boolean valuesActualFills;
  // The worst price at which the current request may trade, within any band and ranges.
  private long limitPrice;
  // Likewise, without the volatility ranges.
  private long bandLimitPrice;
  // Of the latest scan: the highest price of the other firms' orders, and the number of all orders.
  private long highestPrice;
  private int scanDepth;
  private long unreachedQuantity;
  private final LevelVisitor offerVisitor = this::reachOffers;

  MatchPreview(Markets markets) {
    this.markets = markets;
    orders = markets.getOrders();
  }

  void setRules(ShardRules rules) {
    valuesActualFills = rules.hasVersion4Rules();
    maxFillOrKillDepth =
        rules.hasVersion4Rules() ? Integer.MAX_VALUE : VERSION_3_FILL_OR_KILL_DEPTH;
  }

  /** Returns whether {@code request} would get a fill if its instrument had no band or range. */
  static boolean canTradeWithoutBand(OrderRequest request, OrderBook book) {
    return !book.isCollecting()
        && book.canTrade(request.getSide(), OrderBook.getLimitPrice(request));
  }

  /** Returns whether {@code request} would get a fill, or its whole quantity if fill-or-kill. */
  static boolean canExecute(OrderRequest request, OrderBook book, long limitPrice) {
    long minQuantity = request.isFillOrKill() ? request.getQuantity() : 1;
    return book.canFill(request.getSide(), limitPrice, minQuantity);
  }

  /** Makes {@code request}, whose terms are valid, the subject of the following calls. */
  void startRequest(OrderRequest request, OrderBook book, @Nullable BandGuard band) {
    if (book.isCollecting()) {
      limitPrice = OrderBook.getUnreachablePrice(request.getSide());
    } else {
      limitPrice = band == null ? OrderBook.getLimitPrice(request) : band.getLimitPrice(request);
    }
    bandLimitPrice = limitPrice;
    if (book.hasRanges()) {
      limitPrice = book.restrictLimitPrice(request.getSideCode(), limitPrice);
    }
  }

  /** Call after the match. Returns whether only a volatility range stops the remainder. */
  boolean isStoppedByRange(OrderRequest request, OrderBook book) {
    return limitPrice != bandLimitPrice && book.canTrade(request.getSide(), bandLimitPrice);
  }

  /** Returns whether {@code request} may trade, and crosses an order that is outside a range. */
  boolean crossesBeyondRanges(OrderRequest request, OrderBook book) {
    Side side = request.getSide();
    return isStoppedByRange(request, book)
        && findTradableQuantity(request, book) > 0
        && book.canFill(side, bandLimitPrice, book.sumTradableQuantity(side, limitPrice) + 1);
  }

  /** Returns the highest price of the fills that a sell or a market buy would get, or 0. */
  long findExactFillPrice(OrderRequest request, OrderBook book) {
    long quantity = canTrade(request, book) ? findTradableQuantity(request, book) : 0;
    if (quantity <= 0) {
      return 0;
    }
    if (request.getSelfTradePrevention() != SelfTradePrevention.NONE) {
      boolean isKilled = scanOrders(request, book, quantity) > 0 && request.isFillOrKill();
      return isKilled ? 0 : highestPrice;
    }
    return request.getSide() == Side.SELL
        ? book.getBestPrice(Side.BUY)
        : findLastOfferPrice(book, quantity);
  }

  /** As {@link #findExactFillPrice}, if the instrument had no volatility ranges. */
  long findFillPriceWithoutRanges(OrderRequest request, OrderBook book) {
    long restrictedPrice = limitPrice;
    limitPrice = bandLimitPrice;
    long price = findExactFillPrice(request, book);
    limitPrice = restrictedPrice;
    return price;
  }

  /** Returns whether {@code request} is a market order that could rest in an auction. */
  boolean mayRestAsMarketOrder(OrderRequest request, OrderBook book) {
    return request.getOrderType() == OrderType.MARKET
        && (book.isCollecting()
            || (book.hasRanges() && request.getTimeInForce() == TimeInForce.DAY));
  }

  long getLimitPrice() {
    return limitPrice;
  }

  /** Returns whether {@code request} reaches any resting order. */
  boolean canTrade(OrderRequest request, OrderBook book) {
    return book.canTrade(request.getSide(), limitPrice);
  }

  /** Returns whether the orders that {@code request} reaches have its whole quantity. */
  boolean canFill(OrderRequest request, OrderBook book) {
    return book.canFill(request.getSide(), limitPrice, request.getQuantity());
  }

  /** Returns whether a sell or a market buy would get a fill above {@code maxPrice}. */
  boolean tradesAbove(OrderRequest request, OrderBook book, long maxPrice) {
    if (!valuesActualFills) {
      return request.getOrderType() == OrderType.MARKET
          && reachesHigherPrice(request, book, maxPrice);
    }
    long quantity = findTradableQuantity(request, book);
    if (quantity <= 0 || !canTrade(request, book)) {
      return false;
    }
    if (request.getSelfTradePrevention() == SelfTradePrevention.NONE) {
      return reachesHigherPrice(request, book, maxPrice);
    }
    boolean isKilled = scanOrders(request, book, quantity) > 0 && request.isFillOrKill();
    return !isKilled && highestPrice > maxPrice;
  }

  /** Returns at least the price of each fill that a sell or a market buy would get, or 0. */
  long findHighestFillPrice(OrderRequest request, OrderBook book) {
    if (!canTrade(request, book)) {
      return 0;
    }
    if (request.getSide() == Side.SELL) {
      return book.getBestPrice(Side.BUY);
    }
    if (request.getSelfTradePrevention() == SelfTradePrevention.CANCEL_RESTING) {
      scanOrders(request, book, request.getQuantity());
    } else {
      unreachedQuantity = request.getQuantity();
      book.visitLevels(Side.SELL, Prices.NONE, offerVisitor);
    }
    return highestPrice;
  }

  /**
   * Reads the orders that {@code quantity} of {@code incoming} reaches under its self-trade
   * prevention, and returns the quantity that other firms' orders leave unfilled.
   */
  long scanOrders(OrderRequest incoming, OrderBook book, long quantity) {
    boolean buying = incoming.getSide() == Side.BUY;
    int maxDepth = incoming.isFillOrKill() ? maxFillOrKillDepth : Integer.MAX_VALUE;
    long unfilledQuantity = quantity;
    ownOrders.clear();
    highestPrice = 0;
    int order = book.findBestOrder(incoming.getSide().getOpposite());
    for (scanDepth = 0;
        scanDepth < maxDepth && unfilledQuantity > 0 && order != OrderStore.NONE;
        scanDepth++) {
      long price = orders.getPrice(order);
      if (buying ? price > limitPrice : price < limitPrice) {
        break;
      }
      if (orders.getFirm(order) != incoming.getFirm()) {
        unfilledQuantity -= Math.min(unfilledQuantity, orders.getRemainingQuantity(order));
        highestPrice = Math.max(highestPrice, price);
      } else {
        ownOrders.addInt(order);
        if (incoming.getSelfTradePrevention() != SelfTradePrevention.CANCEL_RESTING) {
          break;
        }
      }
      order = book.findNextOrder(order);
    }
    return unfilledQuantity;
  }

  /** Returns the orders of its own firm that the latest scan reached. Do not modify the list. */
  IntArrayList getOwnOrders() {
    return ownOrders;
  }

  /** Returns the number of orders that the latest scan read, and resets it. */
  int takeScanDepth() {
    int depth = scanDepth;
    scanDepth = 0;
    return depth;
  }

  /** Returns the quantity with which {@code request} would be matched, or at most 0. */
  private long findTradableQuantity(OrderRequest request, OrderBook book) {
    long quantity = request.getQuantity();
    if (request.isPostOnly() || (request.isFillOrKill() && !canFill(request, book))) {
      return 0;
    }
    if (!request.hasOriginalId()) {
      return quantity;
    }
    int order = markets.findOriginalOrder(request);
    return order == OrderStore.NONE || orders.getSide(order) != request.getSide()
        ? 0
        : quantity - orders.getFilledQuantity(order);
  }

  /** Returns whether a sell or a market buy reaches any firm's order above {@code maxPrice}. */
  private boolean reachesHigherPrice(OrderRequest request, OrderBook book, long maxPrice) {
    if (request.getSide() == Side.SELL) {
      return maxPrice < Long.MAX_VALUE
          && book.canTrade(Side.SELL, Math.max(maxPrice + 1, limitPrice));
    }
    long permittedQuantity = book.sumTradableQuantity(Side.BUY, maxPrice);
    return permittedQuantity < request.getQuantity()
        && permittedQuantity < book.sumTradableQuantity(Side.BUY, limitPrice);
  }

  /** Bisects the prices, so that a rejected order does not walk a deep book. */
  private long findLastOfferPrice(OrderBook book, long quantity) {
    long lowPrice = book.getBestPrice(Side.SELL);
    if (book.canFill(Side.BUY, lowPrice, quantity)) {
      return lowPrice;
    }
    long filledQuantity =
        book.canFill(Side.BUY, limitPrice, quantity)
            ? quantity
            : book.sumTradableQuantity(Side.BUY, limitPrice);
    for (long highPrice = limitPrice; lowPrice < highPrice; ) {
      long price = (lowPrice + highPrice) >>> 1;
      if (book.canFill(Side.BUY, price, filledQuantity)) {
        highPrice = price;
      } else {
        lowPrice = price + 1;
      }
    }
    return lowPrice;
  }

  private boolean reachOffers(long price, long quantity) {
    if (price > limitPrice) {
      return false;
    }
    highestPrice = price;
    unreachedQuantity -= quantity;
    return unreachedQuantity > 0;
  }
}
