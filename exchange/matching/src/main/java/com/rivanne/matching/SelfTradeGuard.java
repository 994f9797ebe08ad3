package com.rivanne.matching;

import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import org.agrona.collections.IntArrayList;

/**
 * Applies {@link SelfTradePrevention}. It reads the orders that an incoming order would reach
 * before any of them trades, so the matching loop has no check of its own. Owned by the shard's
 * event loop.
 */
final class SelfTradeGuard {
  // Before cluster version 4, a fill-or-kill order that needs more resting orders is killed.
  private static final int VERSION_3_FILL_OR_KILL_DEPTH = 1024;

  private final OrderStore orders;
  private final OrderCanceller canceller;
  private final IntArrayList ownOrders = new IntArrayList();
  private int maxFillOrKillDepth = VERSION_3_FILL_OR_KILL_DEPTH;
  // Of the latest scan: the highest price of the other firms' orders, and the number of all orders.
  private long highestPrice;
  private int scanDepth;

  SelfTradeGuard(OrderStore orders, OrderCanceller canceller) {
    this.orders = orders;
    this.canceller = canceller;
  }

  void removeDepthLimit() {
    maxFillOrKillDepth = Integer.MAX_VALUE;
  }

  /** Returns the number of orders that the latest scan read, and resets it. */
  int takeScanDepth() {
    int depth = scanDepth;
    scanDepth = 0;
    return depth;
  }

  /**
   * Returns the highest price at which {@code quantity} of {@code incoming} would trade, or 0. Its
   * mode must not be {@link SelfTradePrevention#NONE}.
   */
  long findHighestPrice(OrderBook book, OrderRequest incoming, long limitPrice, long quantity) {
    if (!book.canTrade(incoming.getSide(), limitPrice)) {
      return 0;
    }
    long unfilledQuantity = findOwnOrders(book, incoming, limitPrice, quantity);
    return unfilledQuantity > 0 && incoming.isFillOrKill() ? 0 : highestPrice;
  }

  /**
   * Cancels the resting orders that the mode of {@code incoming} requires.
   *
   * @param quantity the open quantity of {@code incoming}
   * @return the part of {@code quantity} that must be cancelled; the rest may trade
   */
  long preventSelfTrades(OrderBook book, OrderRequest incoming, long limitPrice, long quantity) {
    SelfTradePrevention mode = incoming.getSelfTradePrevention();
    if (mode == SelfTradePrevention.NONE || !book.canTrade(incoming.getSide(), limitPrice)) {
      return 0;
    }
    long unfilledQuantity = findOwnOrders(book, incoming, limitPrice, quantity);
    if (unfilledQuantity > 0 && incoming.getTimeInForce() == TimeInForce.FOK) {
      return quantity;
    }
    if (mode != SelfTradePrevention.CANCEL_INCOMING) {
      for (int index = 0; index < ownOrders.size(); index++) {
        canceller.cancelUnsolicited(ownOrders.getInt(index), CancelCause.SELF_TRADE);
      }
    }
    return mode == SelfTradePrevention.CANCEL_RESTING || ownOrders.isEmpty() ? 0 : unfilledQuantity;
  }

  /** Fills {@link #ownOrders}, and returns the quantity that other firms' orders leave unfilled. */
  private long findOwnOrders(
      OrderBook book, OrderRequest incoming, long limitPrice, long quantity) {
    boolean buying = incoming.getSide() == Side.BUY;

    int maxDepth =
        incoming.getTimeInForce() == TimeInForce.FOK ? maxFillOrKillDepth : Integer.MAX_VALUE;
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
}
