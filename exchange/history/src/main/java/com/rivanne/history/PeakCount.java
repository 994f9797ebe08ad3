package com.rivanne.history;

/**
 * The highest of a count's latest samples. A table that keeps the size of the last backlog would
 * miss the CPU cache for each request. Not thread-safe.
 */
final class PeakCount {
  private static final int SAMPLES_PER_PERIOD = 32;

  private long peak;
  private long earlierPeak;
  private int sampleCount;

  /** Returns the highest sample of the current period and the one before. */
  long addSample(long count) {
    if (++sampleCount == SAMPLES_PER_PERIOD) {
      sampleCount = 0;
      earlierPeak = peak;
      peak = 0;
    }
    peak = Math.max(peak, count);
    return Math.max(peak, earlierPeak);
  }
}
