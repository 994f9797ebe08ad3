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

  SelfTradeGuard(MatchPreview preview, OrderCanceller canceller) {
    this.preview = preview;
    this.canceller = canceller;
  }

  /**
   * Cancels the resting orders that the mode of {@code incoming} requires.
   *
   * @param quantity the open quantity of {@code incoming}
   * @return the part of {@code quantity} that must be cancelled; the rest may trade
   */
  long preventSelfTrades(OrderBook book, OrderRequest incoming, long quantity) {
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
      for (int index = 0; index < ownOrders.size(); index++) {
        canceller.cancelUnsolicited(ownOrders.getInt(index), CancelCause.SELF_TRADE);
      }
    }
    return mode == SelfTradePrevention.CANCEL_RESTING || ownOrders.isEmpty() ? 0 : unfilledQuantity;
  }
}
