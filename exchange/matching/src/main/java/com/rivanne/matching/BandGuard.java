package com.rivanne.matching;

import com.rivanne.cluster.control.PriceBand;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.protocol.TradingState;
import org.jspecify.annotations.Nullable;

/** Enforces one instrument's price band. Owned by the shard's event loop. */
final class BandGuard {
  private final PriceBand terms;
  private final OrderBook book;
  private long referencePrice = Prices.NONE;
  private long lowerPrice = Limits.MIN_PRICE;
  private long upperPrice = Limits.MAX_PRICE;

  BandGuard(PriceBand terms, OrderBook book) {
    this.terms = terms;
    this.book = book;
    if (terms.referencePrice() != Prices.NONE) {
      setReferencePrice(terms.referencePrice());
    }
  }

  /** Returns the terms with the current reference price. */
  PriceBand getBand() {
    return terms.withReferencePrice(referencePrice);
  }

  TradingState getState(TradingPhase phase, @Nullable AuctionType auctionType) {
    return referencePrice == Prices.NONE
        ? new TradingState(phase, auctionType, Prices.NONE, Prices.NONE)
        : new TradingState(phase, auctionType, lowerPrice, upperPrice);
  }

  /** Returns whether a limit order is priced through the band, or would trade outside it. */
  boolean rejectsOrder(OrderRequest request) {
    return request.getOrderType() == OrderType.LIMIT
        && (isPricedThrough(request) || reachesStaleOrder(request));
  }

  /**
   * Returns whether the band admits the price of {@code request}, but not that of its first fill.
   */
  boolean reachesStaleOrder(OrderRequest request) {
    return isBlocked(request.getSide(), lowerPrice, upperPrice)
        && !isPricedThrough(request)
        && MatchPreview.canTradeWithoutBand(request, book);
  }

  /** Returns the worst price at which {@code request} may trade, unless it is rejected. */
  long getLimitPrice(OrderRequest request) {
    if (request.getOrderType() == OrderType.LIMIT) {
      return request.getPrice();
    }
    boolean buying = request.getSide() == Side.BUY;
    if (isBlocked(request.getSide(), lowerPrice, upperPrice)) {
      return OrderBook.getUnreachablePrice(request.getSide());
    }
    return buying ? upperPrice : lowerPrice;
  }

  /** Returns why the remainder of {@code request}, which has just been matched, cannot trade. */
  CancelCause findCancelCause(OrderRequest request) {
    // A volatility range can also stop a fill-or-kill order.
    return MatchPreview.canExecute(request, book, OrderBook.getLimitPrice(request))
            && !MatchPreview.canExecute(request, book, getLimitPrice(request))
        ? CancelCause.PRICE_BAND
        : CancelCause.UNFILLED;
  }

  /**
   * Moves the band after a request whose last fill had {@code price}. It stays if the request's
   * resting remainder would be through the moved band, where it would block the opposite side.
   *
   * @return whether the band has moved
   */
  boolean followTrade(long price) {
    if (!terms.followsTrades() || price == referencePrice) {
      return false;
    }
    long lower = terms.computeLowerPrice(price);
    long upper = terms.computeUpperPrice(price);
    if (isBlocked(Side.BUY, lower, upper) || isBlocked(Side.SELL, lower, upper)) {
      return false;
    }
    setReferencePrice(price);
    return true;
  }

  /** Returns whether the best order opposite to {@code side} is priced through the limits. */
  private boolean isBlocked(Side side, long lower, long upper) {
    return book.canTrade(side, side == Side.BUY ? lower - 1 : upper + 1);
  }

  private boolean isPricedThrough(OrderRequest request) {
    return request.getOrderType() == OrderType.LIMIT
        && (request.getSide() == Side.BUY
            ? request.getPrice() > upperPrice
            : request.getPrice() < lowerPrice);
  }

  void setReferencePrice(long price) {
    referencePrice = price;
    lowerPrice = terms.computeLowerPrice(price);
    upperPrice = terms.computeUpperPrice(price);
  }
}
