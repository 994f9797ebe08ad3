package com.rivanne.matching;

import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.FirmValues;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import java.util.BitSet;

/** Checks new orders and replaces against the operator's controls. Owned by the shard's loop. */
final class RiskChecker {
  private final Markets markets;
  private final SelfTradeGuard selfTradeGuard;
  private final BitSet haltedInstruments = new BitSet();
  private FirmValues blockedFirms = FirmValues.EMPTY;
  private FirmValues maxQuantities = FirmValues.EMPTY;
  private FirmValues maxValues = FirmValues.EMPTY;
  // An order within every firm's limit needs no search for its own firm's.
  private long lowestMaxQuantity;
  private long lowestMaxValue;
  private boolean active;
  private boolean fillValuationEnabled;

  RiskChecker(Markets markets, SelfTradeGuard selfTradeGuard) {
    this.markets = markets;
    this.selfTradeGuard = selfTradeGuard;
  }

  /** Starts to value every order by the fills that it would get. Cluster version 4. */
  void enableFillValuation() {
    fillValuationEnabled = true;
  }

  void setControls(ShardControls controls) {
    haltedInstruments.clear();
    controls.haltedInstrumentIds().forEach(haltedInstruments::set);
    blockedFirms = controls.getValues(FirmControl.BLOCKED);
    maxQuantities = controls.getValues(FirmControl.MAX_ORDER_QUANTITY);
    maxValues = controls.getValues(FirmControl.MAX_ORDER_VALUE);
    lowestMaxQuantity = maxQuantities.findLowestValue();
    lowestMaxValue = maxValues.findLowestValue();
    active =
        !(haltedInstruments.isEmpty()
            && blockedFirms.isEmpty()
            && maxQuantities.isEmpty()
            && maxValues.isEmpty());
  }

  /**
   * Returns the reason to reject {@code request}, whose terms are valid, or {@link Reason#NONE}.
   */
  Reason checkOrder(OrderRequest request, long limitPrice, OrderBook book) {
    return active ? findViolation(request, limitPrice, book) : Reason.NONE;
  }

  private Reason findViolation(OrderRequest request, long limitPrice, OrderBook book) {
    int firm = request.getFirm();
    if (blockedFirms.getValue(firm) != 0) {
      return Reason.FIRM_BLOCKED;
    }
    if (haltedInstruments.get(request.getInstrumentId())) {
      return Reason.INSTRUMENT_HALTED;
    }
    long maxQuantity =
        request.getQuantity() <= lowestMaxQuantity ? 0 : maxQuantities.getValue(firm);
    if (maxQuantity != 0 && request.getQuantity() > maxQuantity) {
      return Reason.FIRM_QUANTITY_LIMIT;
    }
    if (request.getOrderType() == OrderType.LIMIT
        && (request.getSide() == Side.BUY || !book.canTrade(Side.SELL, limitPrice))
        && request.getPrice() * request.getQuantity() <= lowestMaxValue) {
      return Reason.NONE;
    }
    long maxValue = maxValues.getValue(firm);
    return maxValue != 0
            && exceedsPrice(request, limitPrice, book, maxValue / request.getQuantity())
        ? Reason.FIRM_VALUE_LIMIT
        : Reason.NONE;
  }

  /** An order is valued at its limit or at the highest price at which it would trade. */
  private boolean exceedsPrice(
      OrderRequest request, long limitPrice, OrderBook book, long maxPrice) {
    if (request.getOrderType() == OrderType.LIMIT
        && (request.getPrice() > maxPrice
            || request.getSide() == Side.BUY
            || !fillValuationEnabled)) {
      return request.getPrice() > maxPrice;
    }
    if (fillValuationEnabled) {
      long quantity = findTradableQuantity(request, limitPrice, book);
      if (quantity <= 0) {
        return false;
      }
      if (request.getSelfTradePrevention() != SelfTradePrevention.NONE) {
        return selfTradeGuard.findHighestPrice(book, request, limitPrice, quantity) > maxPrice;
      }
    }
    return reachesHigherPrice(request, limitPrice, book, maxPrice);
  }

  /** Returns the quantity with which {@code request} would be matched, or at most 0. */
  private long findTradableQuantity(OrderRequest request, long limitPrice, OrderBook book) {
    long quantity = request.getQuantity();
    if (request.isPostOnly()
        || (request.isFillOrKill() && !book.canFill(request.getSide(), limitPrice, quantity))) {
      return 0;
    }
    if (!request.hasOriginalId()) {
      return quantity;
    }
    OrderStore orders = markets.getOrders();
    int order = markets.findOriginalOrder(request);
    return order == OrderStore.NONE || orders.getSide(order) != request.getSide()
        ? 0
        : quantity - orders.getFilledQuantity(order);
  }

  /** Returns whether a sell or a market buy reaches any firm's order above {@code maxPrice}. */
  private static boolean reachesHigherPrice(
      OrderRequest request, long limitPrice, OrderBook book, long maxPrice) {
    if (request.getSide() == Side.SELL) {
      return maxPrice < Long.MAX_VALUE
          && book.canTrade(Side.SELL, Math.max(maxPrice + 1, limitPrice));
    }
    long permittedQuantity = book.sumTradableQuantity(Side.BUY, maxPrice);
    return permittedQuantity < request.getQuantity()
        && permittedQuantity < book.sumTradableQuantity(Side.BUY, limitPrice);
  }
}
