package com.rivanne.protocol;

/**
 * Why an instrument is in {@link TradingPhase#AUCTION}. The ordinal is the code on the wire and on
 * disk, so only append constants.
 */
public enum AuctionType {
  OPENING,
  REOPENING,
  /** A trade would have left a volatility range. */
  VOLATILITY,
  /** The instrument is closed afterwards. */
  CLOSING;

  private static final AuctionType[] BY_CODE = values();

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static AuctionType fromCode(int code) {
    return EnumCodes.getConstant(BY_CODE, code);
  }

  public int getCode() {
    return ordinal();
  }

  /** Returns the lower-case name that files and command output use. */
  public String getLabel() {
    return EnumCodes.getLabel(this);
  }
}
