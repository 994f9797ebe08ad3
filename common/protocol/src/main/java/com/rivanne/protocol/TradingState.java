package com.rivanne.protocol;

import org.jspecify.annotations.Nullable;

/**
 * An instrument's phase, and the prices at which it may trade.
 *
 * @param auctionType null unless the phase is {@link TradingPhase#AUCTION}
 * @param lowerPrice the price band's inclusive limit in units of 0.0001, or {@link Prices#NONE}
 * @param upperPrice likewise
 */
public record TradingState(
    TradingPhase phase, @Nullable AuctionType auctionType, long lowerPrice, long upperPrice) {
  public static final TradingState UNRESTRICTED =
      new TradingState(TradingPhase.TRADING, Prices.NONE, Prices.NONE);

  public TradingState {
    if ((phase == TradingPhase.AUCTION) != (auctionType != null)) {
      throw new IllegalArgumentException("phase " + phase + " has auctionType " + auctionType);
    }
  }

  /** Creates the state of any phase but an auction. */
  public TradingState(TradingPhase phase, long lowerPrice, long upperPrice) {
    this(phase, null, lowerPrice, upperPrice);
  }

  public boolean halted() {
    return phase == TradingPhase.HALTED;
  }

  public boolean hasBand() {
    return upperPrice != Prices.NONE;
  }
}
