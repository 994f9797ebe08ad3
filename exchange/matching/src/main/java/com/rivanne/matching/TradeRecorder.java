package com.rivanne.matching;

import com.rivanne.history.EventRecorder;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.book.FillListener;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.MatchedTrade;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.settlement.ShardEpochs;

/**
 * Passes each trade to the history, to settlement and to the firms' exposures. Owned by the shard's
 * event loop.
 */
final class TradeRecorder implements FillListener {
  private final OrderStore orders;
  private final EventRecorder recorder;
  private final ShardEpochs epochs;
  private final ExposureTracker exposures;
  private final MatchedTrade.Party passive = new MatchedTrade.Party();
  private final MatchedTrade trade = new MatchedTrade();

  TradeRecorder(
      OrderStore orders, ShardHistory history, ShardEpochs epochs, ExposureTracker exposures) {
    this.exposures = exposures;
    this.orders = orders;
    recorder = history.getRecorder();
    this.epochs = epochs;
  }

  @Override
  public void onFill(
      OrderRequest incoming, int restingOrder, long fillSequence, long price, long quantity) {
    orders.loadParty(restingOrder, passive);
    recorder.appendFill(fillSequence, price, quantity, passive);
    // Swaps the firms if the incoming order sells. Sides are unpredictable, so no branch does.
    int swapBits = (incoming.getFirm() ^ passive.getFirm()) & -incoming.getSideCode();
    int buyFirm = incoming.getFirm() ^ swapBits;
    int sellFirm = passive.getFirm() ^ swapBits;
    epochs.addFill(incoming.getInstrumentId(), buyFirm, sellFirm, price, quantity);
    exposures.addFill(incoming, price * quantity);
  }

  void recordAuctionFill(
      int buyOrder, int sellOrder, long fillSequence, long price, long quantity) {
    trade.setTerms(orders.getInstrumentId(buyOrder), fillSequence, price, quantity);
    orders.loadParty(buyOrder, trade.getBuyer());
    orders.loadParty(sellOrder, trade.getSeller());
    recorder.appendAuctionTrade(trade);
    epochs.addTrade(trade);
    exposures.addAuctionFill(buyOrder, sellOrder, price, quantity);
  }
}
