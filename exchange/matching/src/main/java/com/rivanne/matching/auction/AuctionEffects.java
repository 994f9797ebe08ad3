package com.rivanne.matching.auction;

import com.rivanne.matching.book.AuctionFillListener;
import com.rivanne.protocol.Side;

/** What auctions do to the other parts of their shard. */
public interface AuctionEffects extends AuctionFillListener {
  /** Cancels a resting order as {@code unfilled}. */
  void cancelOrder(int order);

  /**
   * Starts the check of the orders of {@code side} that would trade {@code volume} at {@code
   * price}. Unless it {@code mayWait}, it cancels those whose credit is pending.
   */
  LimitCheck startLimitCheck(int instrumentId, Side side, long price, long volume, boolean mayWait);

  /** Returns whether credit counts reach the shard. */
  boolean hasRecentCreditCount();

  /** Centers the instrument's price band, if it has one, on {@code price}. */
  void centerBand(int instrumentId, long price);

  /** Publishes the instrument's phase and band as market data. */
  void publishState(int instrumentId);
}
