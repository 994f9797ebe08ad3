package com.rivanne.protocol;

/**
 * An instrument's phase, and the prices at which it may trade.
 *
 * @param lowerPrice the price band's inclusive limit in units of 0.0001, or {@link Prices#NONE}
 * @param upperPrice likewise
 */
public record TradingState(TradingPhase phase, long lowerPrice, long upperPrice) {
  public static final TradingState UNRESTRICTED =
      new TradingState(TradingPhase.TRADING, Prices.NONE, Prices.NONE);

  public boolean halted() {
    return phase == TradingPhase.HALTED;
  }

  public boolean hasBand() {
    return upperPrice != Prices.NONE;
  }
}
