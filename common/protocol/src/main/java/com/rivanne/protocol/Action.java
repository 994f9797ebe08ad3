package com.rivanne.protocol;

/**
 * What a request does. The ordinal is the code on the wire and on disk, so only append constants.
 */
public enum Action {
  NEW,
  CANCEL,
  REPLACE,
  /** Cancels a firm's live orders in one instrument, or in all instruments of one shard. */
  MASS_CANCEL;

  private static final Action[] BY_CODE = values();

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static Action fromCode(int code) {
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
