package com.rivanne.history;

/**
 * Chooses the report sequence at which a restored shard continues. Two restores know nothing of
 * each other, so only time can separate them: each starts at a sequence that equals this clock
 * modulo {@link #PERIOD}, and a shard assigns sequences more slowly than the clock advances.
 */
final class SequenceClock {
  /** 35 years of the clock. The first period is left to shards that were never restored. */
  static final long PERIOD = 1L << 48;

  private static final long MICROSECONDS_PER_SEQUENCE = 4;
  // An order ID has 53 bits for the sequence. The last period is left for the shard's own events.
  private static final long MAX_START_SEQUENCE = (1L << 53) - PERIOD;

  private SequenceClock() {}

  /** Returns the distance from {@code lastSequence} to the next sequence of {@code timeUs}. */
  static long computeRangeToTime(long lastSequence, long timeUs) {
    long minSequence = Math.max(lastSequence, PERIOD);
    long distance = Math.floorMod(timeUs / MICROSECONDS_PER_SEQUENCE - minSequence, PERIOD);
    return limitRange(lastSequence, minSequence + distance - lastSequence);
  }

  /** Returns the highest result of {@link #computeRangeToTime} for any time. */
  static long computeRangeToAnyTime(long lastSequence) {
    return limitRange(lastSequence, Math.max(lastSequence, PERIOD) + PERIOD - lastSequence);
  }

  private static long limitRange(long lastSequence, long sequenceCount) {
    return lastSequence + sequenceCount <= MAX_START_SEQUENCE ? sequenceCount : 0;
  }
}
