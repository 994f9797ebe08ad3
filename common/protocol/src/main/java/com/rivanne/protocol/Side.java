package com.rivanne.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The side of an order. The ordinal is the code on the wire and on disk, so only append constants.
 */
public enum Side {
  BUY,
  SELL;

  private static final Side[] BY_CODE = values();

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static Side fromCode(int code) {
    return EnumCodes.getConstant(BY_CODE, code);
  }

  public int getCode() {
    return ordinal();
  }

  /** Returns the lower-case name that files and command output use. */
  public String getLabel() {
    return EnumCodes.getLabel(this);
  }

  public Side getOpposite() {
    return BY_CODE[ordinal() ^ 1];
  }

  /**
   * Returns the label of {@code side}, or null for an absent one, such as an auction's aggressor.
   */
  public static @Nullable String getLabelOrNull(@Nullable Side side) {
    return side == null ? null : side.getLabel();
  }
}
