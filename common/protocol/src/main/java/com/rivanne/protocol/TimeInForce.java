package com.rivanne.protocol;

/**
 * How long an order stays live. The ordinal is the code on the wire and on disk, so only append
 * constants.
 */
public enum TimeInForce {
  /** Rests until it is filled or cancelled, or its trading day closes. */
  DAY,
  /** Immediate or cancel: the quantity that cannot trade at once is cancelled. */
  IOC,
  /** Fill or kill: trades in full at once, or not at all. */
  FOK,
  /** Accepted only during an opening auction, whose end cancels the remainder. */
  AT_OPEN,
  /** Accepted only during a closing auction, whose end cancels the remainder. */
  AT_CLOSE;

  private static final TimeInForce[] BY_CODE = values();

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static TimeInForce fromCode(int code) {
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
