package com.rivanne.protocol;

/**
 * Whether an instrument is halted, and the prices at which it may trade.
 *
 * @param lowerPrice the price band's inclusive limit in units of 0.0001, or {@link Prices#NONE}
 * @param upperPrice likewise
 */
public record TradingState(boolean halted, long lowerPrice, long upperPrice) {
  public static final TradingState UNRESTRICTED = new TradingState(false, Prices.NONE, Prices.NONE);

  public boolean hasBand() {
    return upperPrice != Prices.NONE;
  }
}
