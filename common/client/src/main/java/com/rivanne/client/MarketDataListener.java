package com.rivanne.client;

/** Receives market data on the client's thread, which a method must not block. */
public interface MarketDataListener {
  /**
   * Delivers an instrument's first book, or one that replaces it after an interruption or an
   * auction.
   */
  default void onSnapshot(DepthBook book) {}

  /** {@code book} has just taken the quantity of {@code level}, which is 0 for a removed level. */
  default void onLevelChange(DepthBook book, PriceLevel level) {}

  /**
   * Delivers an instrument's trades in order and without a repeat, also across interruptions.
   * {@link #onTradeGap} announces every gap.
   */
  default void onTrade(Trade trade) {}

  /** Delivers the reversal of an earlier trade, in order with the trades and without a repeat. */
  default void onTradeBust(TradeBust bust) {}

  /**
   * The trades from {@code firstSequence} through {@code lastSequence} were archived before this
   * client could read them. Logs a warning by default.
   */
  default void onTradeGap(String instrument, long firstSequence, long lastSequence) {
    System.getLogger(MarketDataListener.class.getName())
        .log(
            System.Logger.Level.WARNING,
            "trades %d to %d of %s were archived before they were read"
                .formatted(firstSequence, lastSequence, instrument));
  }

  /** The instrument's phase or price band changed: see {@link DepthBook#getState}. */
  default void onStateChange(DepthBook book) {}

  /** During an auction, {@link DepthBook#getIndication} changed. Levels do not change meanwhile. */
  default void onIndication(DepthBook book) {}

  /** {@link DepthBook#getOpeningPrice} changed. */
  default void onOpeningPrice(DepthBook book) {}

  /** {@link DepthBook#getClosingPrice} changed. */
  default void onClosingPrice(DepthBook book) {}
}
