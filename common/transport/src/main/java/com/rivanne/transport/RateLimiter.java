package com.rivanne.transport;

/**
 * A token bucket, stored as the time at which it is full again. A unit costs the time in which the
 * bucket regains it, so no timer is needed. Not thread-safe.
 */
public final class RateLimiter {
  private static final double NANOSECONDS_PER_SECOND = 1e9;

  private final double unitNs;
  private final long burstNs;
  private long fullTimeNs;

  /** Creates a full bucket that holds as many units as it regains in {@code burstNs}. */
  public RateLimiter(double unitsPerSecond, long burstNs, long nowNs) {
    unitNs = NANOSECONDS_PER_SECOND / unitsPerSecond;
    this.burstNs = burstNs;
    fullTimeNs = nowNs;
  }

  /**
   * Returns the next state of a bucket that is charged {@code costNs}, for callers that keep many
   * buckets in an array. The bucket is overdrawn if that time is more than its burst ahead.
   */
  public static long computeFullTimeNs(long fullTimeNs, long costNs, long nowNs) {
    return nowNs + Math.max(0, fullTimeNs - nowNs) + costNs;
  }

  /**
   * Takes {@code unitCount} units, and returns the time until the bucket is no longer overdrawn.
   */
  public long acquireUnits(int unitCount, long nowNs) {
    fullTimeNs = computeFullTimeNs(fullTimeNs, (long) (unitCount * unitNs), nowNs);
    return getDelayNs(nowNs);
  }

  /** Returns the time until the bucket is no longer overdrawn, or 0. */
  public long getDelayNs(long nowNs) {
    return Math.max(0, fullTimeNs - nowNs - burstNs);
  }

  public boolean hasUnit(long nowNs) {
    return computeFullTimeNs(fullTimeNs, (long) unitNs, nowNs) - nowNs <= burstNs;
  }

  /** Takes one unit unless that would overdraw the bucket. */
  public boolean tryAcquireUnit(long nowNs) {
    return hasUnit(nowNs) && acquireUnits(1, nowNs) == 0;
  }
}
