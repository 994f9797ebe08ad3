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
  // A fill-or-kill order that is killed leaves the orders that were read, so it can be repeated.
  private static final int MAX_FILL_OR_KILL_DEPTH = 1024;

  private final OrderStore orders;
  private final OrderCanceller canceller;
  private final IntArrayList ownOrders = new IntArrayList();

  SelfTradeGuard(OrderStore orders, OrderCanceller canceller) {
    this.orders = orders;
    this.canceller = canceller;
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
        incoming.getTimeInForce() == TimeInForce.FOK ? MAX_FILL_OR_KILL_DEPTH : Integer.MAX_VALUE;
    long unfilledQuantity = quantity;
    ownOrders.clear();
    int order = book.findBestOrder(incoming.getSide().getOpposite());
    for (int depth = 0;
        depth < maxDepth && unfilledQuantity > 0 && order != OrderStore.NONE;
        depth++) {
      long price = orders.getPrice(order);
      if (buying ? price > limitPrice : price < limitPrice) {
        break;
      }
      if (orders.getFirm(order) != incoming.getFirm()) {
        unfilledQuantity -= Math.min(unfilledQuantity, orders.getRemainingQuantity(order));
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
