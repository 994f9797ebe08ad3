package com.rivanne.history;

/**
 * Chooses the report sequence at which a restored shard continues. Two restores know nothing of
 * each other, so only time can separate them: each starts at a sequence that equals this clock
 * modulo {@link #PERIOD}, and a shard assigns sequences more slowly than the clock advances.
 *
 * <p>After a restore, and after each later {@code recover}, a shard continues at the next report
 * sequence that equals its leader's clock modulo 2^48. That clock rises by 250,000 each second. So
 * two restores of any backups share no ID within 35 years, if the clocks are right and the earlier
 * one averaged fewer sequences than that on the shard until the later one started. A shard has room
 * for 30 restores and recoveries that are interrupted or follow the previous one within 3.2 days,
 * and for any number of others. Beyond that, it no longer follows the clock.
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
