package com.rivanne.protocol;

/** The outcome of one attempt of a request. */
public enum ResultStatus {
  /** Applied, and synced to disk on a majority of the shard's replicas. Final. */
  ACCEPTED,
  /** Refused for a reason that a retry would get again. Final. */
  REJECTED,
  /** The attempt did nothing, because a window or a queue is full. */
  BUSY,
  /** The attempt did nothing, because the shard could not be reached. */
  UNAVAILABLE,
  /** The request may have been applied. Retry or query, unless {@link Reason#isUndecidable}. */
  UNKNOWN;

  /** Returns the lower-case name that files and command output use. */
  public String getLabel() {
    return EnumCodes.getLabel(this);
  }

  public boolean isFinal() {
    return this == ACCEPTED || this == REJECTED;
  }
}
