package com.rivanne.protocol;

/**
 * What an instrument does with new orders and replaces. Cancels pass in every phase. The ordinal is
 * the code on the wire and on disk, so only append constants.
 */
public enum TradingPhase {
  TRADING(Reason.NONE),
  HALTED(Reason.INSTRUMENT_HALTED),
  CLOSED(Reason.MARKET_CLOSED),
  /** Orders rest without matching until the auction ends; see {@link AuctionType}. */
  AUCTION(Reason.NONE),
  /** The instrument never trades again. */
  DELISTED(Reason.INSTRUMENT_DELISTED);

  private static final TradingPhase[] BY_CODE = values();

  private final Reason orderRejection;

  TradingPhase(Reason orderRejection) {
    this.orderRejection = orderRejection;
  }

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static TradingPhase fromCode(int code) {
    return EnumCodes.getConstant(BY_CODE, code);
  }

  public int getCode() {
    return ordinal();
  }

  /** Returns why the phase rejects a new order or a replace, or {@link Reason#NONE}. */
  public Reason getOrderRejection() {
    return orderRejection;
  }

  /** Returns the lower-case name that command output uses. */
  public String getLabel() {
    return EnumCodes.getLabel(this);
  }
}
