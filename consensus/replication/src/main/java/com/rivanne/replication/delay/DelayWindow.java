package com.rivanne.replication.delay;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The mean of a delay over the last 1.5 s, with one sample for each 50 ms. The longest sample is
 * left out, so a single pause or outage of any length has no effect. Not thread-safe.
 */
public final class DelayWindow {
  private static final long SLOT_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int SLOT_COUNT = 30;
  private static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final long[] slotNumbers = new long[SLOT_COUNT];
  private final long[] delaysNs = new long[SLOT_COUNT];

  public DelayWindow() {
    Arrays.fill(slotNumbers, Long.MIN_VALUE);
  }

  /** Ignores {@code delayNs} if the slot of {@code nowNs} already has a sample. */
  public void recordDelay(long nowNs, long delayNs) {
    long slotNumber = Math.floorDiv(nowNs, SLOT_NS);
    int index = Math.floorMod(slotNumber, SLOT_COUNT);
    if (slotNumbers[index] != slotNumber) {
      slotNumbers[index] = slotNumber;
      delaysNs[index] = Math.clamp(delayNs, 0, MAX_DELAY_NS);
    }
  }

  public long computeMeanNs(long nowNs) {
    long expiredSlotNumber = Math.floorDiv(nowNs, SLOT_NS) - SLOT_COUNT;
    long sumNs = 0;
    long maxNs = 0;
    for (int index = 0; index < SLOT_COUNT; index++) {
      if (slotNumbers[index] > expiredSlotNumber) {
        sumNs += delaysNs[index];
        maxNs = Math.max(maxNs, delaysNs[index]);
      }
    }
    return (sumNs - maxNs) / SLOT_COUNT;
  }
}
