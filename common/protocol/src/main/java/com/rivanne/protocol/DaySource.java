package com.rivanne.protocol;

/** Who chose a request's trading day, which decides the days in which its ID must be unused. */
public enum DaySource {
  /**
   * The session supplied its current day. A use on any earlier day is a repeat, so an ID that an
   * archived day may hold is {@linkplain Reason#isUndecidable refused}.
   */
  SESSION,
  /** The caller named the day, so a use on an earlier day belongs to another request. */
  CALLER,
  /** As {@link #SESSION}, for a caller that may have sent the request on any day. */
  UNKNOWN,
  /**
   * The day is only a lower bound of the one on which a gateway received the message, which may
   * repeat an earlier one. {@link ExtensionField#TRANSACT_TIME} tells a repeat from a reused ID.
   */
  TRANSACT_TIME;

  private static final DaySource[] BY_CODE = values();

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static DaySource fromCode(int code) {
    return EnumCodes.getConstant(BY_CODE, code);
  }

  public int getCode() {
    return ordinal();
  }
}
