package com.rivanne.protocol;

/**
 * How an order is priced. The ordinal is the code on the wire and on disk, so only append
 * constants.
 */
public enum OrderType {
  LIMIT,
  /** Trades at any price and never rests. */
  MARKET;

  private static final OrderType[] BY_CODE = values();

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static OrderType fromCode(int code) {
    return EnumCodes.getConstant(BY_CODE, code);
  }

  /** Returns the time in force of an order that states none. */
  public TimeInForce getDefaultTimeInForce() {
    return this == MARKET ? TimeInForce.IOC : TimeInForce.DAY;
  }

  public int getCode() {
    return ordinal();
  }

  /** Returns the lower-case name that files and command output use. */
  public String getLabel() {
    return EnumCodes.getLabel(this);
  }
}
