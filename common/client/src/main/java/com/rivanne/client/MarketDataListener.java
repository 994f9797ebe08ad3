package com.rivanne.client;

/** Receives market data on the client's thread, which a method must not block. */
public interface MarketDataListener {
  /** Delivers an instrument's first book, or one that replaces it after an interruption. */
  default void onSnapshot(DepthBook book) {}

  /** {@code book} has just taken the quantity of {@code level}, which is 0 for a removed level. */
  default void onLevelChange(DepthBook book, PriceLevel level) {}

  /** Delivers an instrument's trades in order, without gap or repeat, also across interruptions. */
  default void onTrade(Trade trade) {}

  /**
   * The instrument was halted or resumed, or its price band changed: see {@link
   * DepthBook#getState}.
   */
  default void onStateChange(DepthBook book) {}
}
