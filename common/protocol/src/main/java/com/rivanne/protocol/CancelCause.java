package com.rivanne.protocol;

/** Why an order was cancelled. The ordinal is its code on the wire and on disk. */
public enum CancelCause {
  /** The report is not a cancellation. */
  NONE,
  /** A cancel named the order. */
  REQUESTED,
  /** The remainder of a market, IOC or FOK order could not rest. */
  UNFILLED,
  /** The order, or one that would have traded with it, asked for {@link SelfTradePrevention}. */
  SELF_TRADE,
  MASS_CANCEL,
  /** The order's session asked for cancel-on-disconnect, and its grace period has passed. */
  DISCONNECT,
  /** The operator blocked the firm. */
  FIRM_BLOCKED,
  /** The order expired at the close of its trading day. */
  DAY_CLOSED,
  /** The remainder of a market order could have traded only outside the price band. */
  PRICE_BAND,
  /** The operator changed the instrument's tick size, or split or delisted it. */
  INSTRUMENT_CHANGED;

  private static final CancelCause[] BY_CODE = values();

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static CancelCause fromCode(int code) {
    return EnumCodes.getConstant(BY_CODE, code);
  }

  public int getCode() {
    return ordinal();
  }

  /** Returns the lower-case name that command output uses, which is empty for {@link #NONE}. */
  public String getLabel() {
    return this == NONE ? "" : EnumCodes.getLabel(this);
  }
}
