package com.rivanne.matching;

import com.rivanne.matching.auction.AuctionEffects;
import com.rivanne.protocol.CancelCause;

/** Connects a shard's auctions to its history, settlement and bands. Owned by the shard's loop. */
record ShardAuctionEffects(
    Markets markets, TradeRecorder trades, OrderCanceller canceller, ExposureTracker exposures)
    implements AuctionEffects {
  @Override
  public void onAuctionFill(
      int buyOrder, int sellOrder, long fillSequence, long price, long quantity) {
    trades.recordAuctionFill(buyOrder, sellOrder, fillSequence, price, quantity);
  }

  @Override
  public void cancelOrder(int order) {
    canceller.cancelUnsolicited(order, CancelCause.UNFILLED);
  }

  @Override
  public void centerBand(int instrumentId, long price) {
    BandGuard band = markets.findBand(instrumentId);
    if (band != null) {
      band.setReferencePrice(price);
    }
  }

  @Override
  public void publishState(int instrumentId) {
    exposures.updatePhase(instrumentId);
    markets.publishState(instrumentId);
  }
}
