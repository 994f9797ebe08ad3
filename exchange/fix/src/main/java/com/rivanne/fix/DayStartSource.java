package com.rivanne.fix;

import java.util.OptionalLong;

/** Tells when a shard opened a recent trading day. Thread-safe. */
@FunctionalInterface
public interface DayStartSource {
  /** Returns an event loop's time that does not precede that open, or none if it is not known. */
  OptionalLong findDayStartNs(int shard, int day);
}
