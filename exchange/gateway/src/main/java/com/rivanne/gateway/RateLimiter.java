package com.rivanne.gateway;

import java.util.concurrent.TimeUnit;

/** A token bucket, stored as the time at which it is full again. Loop-owned. */
final class RateLimiter {
  private final long unitNs;
  private final long burstNs;
  private long fullAtNs;

  /** Creates a full bucket that holds the units of {@code burstNs}. */
  RateLimiter(long unitsPerSecond, long burstNs, long nowNs) {
    unitNs = TimeUnit.SECONDS.toNanos(1) / unitsPerSecond;
    this.burstNs = burstNs;
    fullAtNs = nowNs;
  }

  /**
   * Takes {@code unitCount} units even if they are missing, and returns the time to refill those.
   */
  long acquireUnits(int unitCount, long nowNs) {
    long refillNs = Math.max(0, fullAtNs - nowNs) + unitCount * unitNs;
    fullAtNs = nowNs + refillNs;
    return Math.max(0, refillNs - burstNs);
  }

  boolean tryAcquireUnit(long nowNs) {
    return fullAtNs - nowNs + unitNs <= burstNs && acquireUnits(1, nowNs) == 0;
  }
}
