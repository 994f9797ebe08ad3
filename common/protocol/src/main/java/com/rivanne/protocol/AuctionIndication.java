package com.rivanne.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What an auction would do if it ended now. With an indicative price, both prices equal it, and the
 * quantities are those that could trade there. Otherwise these are the best bid and offer. Prices
 * are in units of 0.0001, or {@link Prices#NONE} for a side without a limit order.
 */
public record AuctionIndication(
    long buyPrice, long buyQuantity, long sellPrice, long sellQuantity) {
  public static final AuctionIndication EMPTY =
      new AuctionIndication(Prices.NONE, 0, Prices.NONE, 0);

  public static AuctionIndication createAtPrice(long price, long buyQuantity, long sellQuantity) {
    return new AuctionIndication(price, buyQuantity, price, sellQuantity);
  }

  public boolean hasPrice() {
    return buyPrice == sellPrice && buyPrice != Prices.NONE;
  }

  /** Returns the indicative price, or {@link Prices#NONE} if nothing would trade. */
  public long getPrice() {
    return hasPrice() ? buyPrice : Prices.NONE;
  }

  /** Returns the quantity that would trade. */
  public long getVolume() {
    return hasPrice() ? Math.min(buyQuantity, sellQuantity) : 0;
  }

  /** Returns the quantity that could trade at the indicative price, but has no counterparty. */
  public long getSurplus() {
    return hasPrice() ? Math.abs(buyQuantity - sellQuantity) : 0;
  }

  /** Returns the side of {@link #getSurplus}, or null if that is 0. */
  public @Nullable Side getSurplusSide() {
    if (getSurplus() == 0) {
      return null;
    }
    return buyQuantity > sellQuantity ? Side.BUY : Side.SELL;
  }
}
