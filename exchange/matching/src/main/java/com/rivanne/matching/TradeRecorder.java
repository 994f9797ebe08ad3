package com.rivanne.matching;

import com.rivanne.history.ShardHistory;
import com.rivanne.matching.book.FillListener;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Trade;
import com.rivanne.settlement.ShardEpochs;

/** Passes each trade to the history and to settlement. Owned by the shard's event loop. */
final class TradeRecorder implements FillListener {
  private final OrderStore orders;
  private final ShardHistory history;
  private final ShardEpochs epochs;
  private final Trade trade = new Trade();
  private long incomingOrderId;
  private long incomingRemainingQuantity;

  TradeRecorder(OrderStore orders, ShardHistory history, ShardEpochs epochs) {
    this.orders = orders;
    this.history = history;
    this.epochs = epochs;
  }

  /** Call before an incoming order is matched. */
  void startOrder(long orderId, long remainingQuantity) {
    incomingOrderId = orderId;
    incomingRemainingQuantity = remainingQuantity;
  }

  @Override
  public void onFill(
      OrderRequest incoming, int restingOrder, long fillSequence, long price, long quantity) {
    incomingRemainingQuantity -= quantity;
    trade
        .setTerms(incoming.getInstrumentId(), fillSequence, price, quantity)
        .setAggressor(incoming, incomingOrderId, incomingRemainingQuantity);
    orders.loadParty(restingOrder, trade.getPassiveParty());
    history.getRecorder().appendTrade(trade);
    epochs.addTrade(trade);
  }

  void recordAuctionFill(
      int buyOrder, int sellOrder, long fillSequence, long price, long quantity) {
    trade
        .setTerms(orders.getInstrumentId(buyOrder), fillSequence, price, quantity)
        .setAggressorSide(null);
    orders.loadParty(buyOrder, trade.getBuyer());
    orders.loadParty(sellOrder, trade.getSeller());
    history.getRecorder().appendAuctionTrade(trade);
    epochs.addTrade(trade);
  }
}
