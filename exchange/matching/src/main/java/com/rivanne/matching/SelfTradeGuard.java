package com.rivanne.matching;

import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.SelfTradePrevention;
import org.agrona.collections.IntArrayList;

/**
 * Applies {@link SelfTradePrevention} before an incoming order trades, so the matching loop has no
 * check of its own. Owned by the shard's event loop.
 */
final class SelfTradeGuard {
  private final MatchPreview preview;
  private final OrderCanceller canceller;
  // The number of the preview's own orders, up to its last, that are still to be cancelled.
  private int pendingOrderCount;

  SelfTradeGuard(MatchPreview preview, OrderCanceller canceller) {
    this.preview = preview;
    this.canceller = canceller;
  }

  /**
   * Selects the resting orders that the mode of {@code incoming} cancels, for {@link
   * #cancelOwnOrders}.
   *
   * @param quantity the open quantity of {@code incoming}
   * @return the part of {@code quantity} that must be cancelled; the rest may trade
   */
  long findSelfTrades(OrderBook book, OrderRequest incoming, long quantity) {
    SelfTradePrevention mode = incoming.getSelfTradePrevention();
    if (mode == SelfTradePrevention.NONE || !preview.canTrade(incoming, book)) {
      return 0;
    }
    long unfilledQuantity = preview.scanOrders(incoming, book, quantity);
    IntArrayList ownOrders = preview.getOwnOrders();
    if (unfilledQuantity > 0 && incoming.isFillOrKill()) {
      return quantity;
    }
    if (mode != SelfTradePrevention.CANCEL_INCOMING) {
      pendingOrderCount = ownOrders.size();
    }
    return mode == SelfTradePrevention.CANCEL_RESTING || ownOrders.isEmpty() ? 0 : unfilledQuantity;
  }

  /** Cancels the selected orders. Returns false if some remain for the next call. */
  boolean cancelOwnOrders(OrderWorkBudget budget) {
    for (; pendingOrderCount > 0 && !budget.isExhausted(); pendingOrderCount--) {
      IntArrayList ownOrders = preview.getOwnOrders();
      canceller.cancelUnsolicited(
          ownOrders.getInt(ownOrders.size() - pendingOrderCount), CancelCause.SELF_TRADE);
      budget.spendWork(1);
    }
    return pendingOrderCount == 0;
  }
}
