package com.rivanne.matching.book;

/** Receives the fills between two resting orders. */
@FunctionalInterface
public interface AuctionFillListener {
  /** As {@link FillListener#onFill}, whose rules for the resting order apply to both orders. */
  void onAuctionFill(int buyOrder, int sellOrder, long fillSequence, long price, long quantity);
}
