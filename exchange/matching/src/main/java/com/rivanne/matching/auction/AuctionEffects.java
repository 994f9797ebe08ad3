package com.rivanne.matching.auction;

import com.rivanne.matching.book.AuctionFillListener;

/** What auctions do to the other parts of their shard. */
public interface AuctionEffects extends AuctionFillListener {
  /** Cancels a resting order as {@code unfilled}. */
  void cancelOrder(int order);

  /** Centers the instrument's price band, if it has one, on {@code price}. */
  void centerBand(int instrumentId, long price);

  /** Publishes the instrument's phase and band as market data. */
  void publishState(int instrumentId);
}
