package com.rivanne.protocol;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Converts the times of events, which are microseconds since 1970 UTC. A shard's leader takes them
 * from its clock. They never fall within a shard, and they decide nothing.
 */
public final class Timestamps {
  /** The time of an event that was recorded before cluster version 2. */
  public static final long NONE = 0;

  private static final DateTimeFormatter FORMAT =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);

  private Timestamps() {}

  /** Returns null for {@link #NONE}. */
  public static @Nullable Instant toInstant(long timeUs) {
    return timeUs == NONE ? null : Instant.EPOCH.plus(timeUs, ChronoUnit.MICROS);
  }

  /** Returns ISO 8601 in UTC with six decimals, or null for a null {@code time}. */
  public static @Nullable String formatTime(@Nullable Instant time) {
    return time == null ? null : FORMAT.format(time);
  }
}
