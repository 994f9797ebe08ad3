package com.rivanne.protocol;

/**
 * What happens when an incoming order reaches a resting order of its own firm. Only the incoming
 * order's mode counts. The ordinal is a 2-bit code on the wire and on disk.
 */
public enum SelfTradePrevention {
  /** The two orders trade. */
  NONE,
  /** The remainder of the incoming order is cancelled. */
  CANCEL_INCOMING,
  /** The resting order is cancelled, and the incoming order continues. */
  CANCEL_RESTING,
  CANCEL_BOTH;

  private static final SelfTradePrevention[] BY_CODE = values();

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static SelfTradePrevention fromCode(int code) {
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
