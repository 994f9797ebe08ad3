package com.rivanne.protocol;

/**
 * What determined a closing price. The ordinal is the code on the wire and on disk, so only append
 * constants.
 */
public enum ClosingPriceSource {
  AUCTION,
  LAST_TRADE,
  PREVIOUS_CLOSE;

  private static final ClosingPriceSource[] BY_CODE = values();

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static ClosingPriceSource fromCode(int code) {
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
