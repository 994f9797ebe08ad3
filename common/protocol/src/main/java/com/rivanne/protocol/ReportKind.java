package com.rivanne.protocol;

/**
 * The event that an execution report describes. The ordinal is the code on the wire and on disk, so
 * only append constants.
 */
public enum ReportKind {
  ACCEPTED,
  REPLACED,
  CANCELLED,
  /** One side of a trade. */
  FILL;

  private static final ReportKind[] BY_CODE = values();

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static ReportKind fromCode(int code) {
    return EnumCodes.getConstant(BY_CODE, code);
  }

  public int getCode() {
    return ordinal();
  }

  /** Returns the lower-case name that files and command output use. */
  public String getLabel() {
    return EnumCodes.getLabel(this);
  }

  public ReportTopic getTopic() {
    return this == FILL ? ReportTopic.FILLS : ReportTopic.ORDER_EVENTS;
  }
}
