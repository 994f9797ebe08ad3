package com.rivanne.protocol;

/** Who chose a request's trading day, which decides the days in which its ID must be unused. */
public enum DaySource {
  /** The session supplied its current day. A use on any day that is not archived is a repeat. */
  SESSION,
  /** The caller named the day, so a use on an earlier day belongs to another request. */
  CALLER,
  /**
   * As {@link #SESSION}, for a caller that may have sent the request on any earlier day. An ID that
   * an archived day may hold is refused with {@link Reason#TRADING_DAY_REQUIRED}.
   */
  UNKNOWN;

  private static final DaySource[] BY_CODE = values();

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static DaySource fromCode(int code) {
    return EnumCodes.getConstant(BY_CODE, code);
  }

  public int getCode() {
    return ordinal();
  }
}
