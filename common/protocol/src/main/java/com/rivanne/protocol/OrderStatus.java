package com.rivanne.protocol;

/**
 * The state of an order, as a query reports it. The ordinal is the code on the wire and on disk, so
 * only append constants.
 */
public enum OrderStatus {
  /** Resting in the book, with or without fills. */
  LIVE,
  FILLED,
  /** Ended with quantity left: by a cancel, by a replace, or because it could not rest. */
  CANCELLED,
  /** The queried client order ID belongs to a rejected request, or was used up by one. */
  REJECTED;

  private static final OrderStatus[] BY_CODE = values();

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static OrderStatus fromCode(int code) {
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
