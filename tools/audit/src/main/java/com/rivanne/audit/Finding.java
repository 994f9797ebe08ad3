package com.rivanne.audit;

/** One reason for which an audit failed. */
public record Finding(Kind kind, String description) {
  /** Whether something is wrong or merely unknown. */
  public enum Kind {
    DIFFERENCE,
    UNCHECKED
  }
}
