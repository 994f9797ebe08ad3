package com.rivanne.fix;

/** The bounds, both inclusive, of a time or a clock offset in microseconds. */
record TimeInterval(long minUs, long maxUs) {
  TimeInterval addInterval(TimeInterval other) {
    return new TimeInterval(minUs + other.minUs, maxUs + other.maxUs);
  }

  TimeInterval addMargin(long marginUs) {
    return new TimeInterval(minUs - marginUs, maxUs + marginUs);
  }

  TimeInterval limitMax(long limitUs) {
    return new TimeInterval(minUs, Math.min(maxUs, limitUs));
  }

  /** Returns the smallest interval that contains this one and {@code other}. */
  TimeInterval mergeWith(TimeInterval other) {
    return new TimeInterval(Math.min(minUs, other.minUs), Math.max(maxUs, other.maxUs));
  }
}
