package com.rivanne.fix;

import java.util.OptionalLong;

/** Tells when a shard opened a recent trading day. Thread-safe. */
@FunctionalInterface
public interface DayStartSource {
  /** Returns an event loop's time that does not precede that open, or none if it is not known. */
  default OptionalLong findDayStartNs(int shard, int day) {
    return findDayStartNs(shard, day, /* earliest= */ false);
  }

  /** As above, or with {@code earliest} the lower bound, which differs only after a clock fault. */
  OptionalLong findDayStartNs(int shard, int day, boolean earliest);
}
