package com.rivanne.load;

import java.util.Arrays;

/**
 * Rows of latency counts in one array, with the buckets of {@link LatencyHistogram}. Recording is
 * one increment, so the cache misses of consecutive calls overlap. Not thread-safe.
 */
final class LatencyTable {
  // Each doubling of the latency has 2^7 buckets, and the first 2^8 microseconds have one each.
  private static final int PRECISION_BITS = 7;
  private static final int BUCKET_COUNT = findBucket(LatencyHistogram.MAX_LATENCY_US) + 1;

  private final long[] counts;

  LatencyTable(int rowCount) {
    counts = new long[rowCount * BUCKET_COUNT];
  }

  /** Returns the bucket of {@code latencyNs}, for {@link #addCount}. */
  static int getBucket(long latencyNs) {
    return findBucket(Math.clamp(latencyNs / 1000, 0, LatencyHistogram.MAX_LATENCY_US));
  }

  void addCount(int row, int bucket) {
    counts[row * BUCKET_COUNT + bucket]++;
  }

  /** Adds the counts of {@code row} to {@code target}, and clears them. */
  void moveRow(int row, LatencyHistogram target) {
    int offset = row * BUCKET_COUNT;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      if (counts[offset + bucket] > 0) {
        int shift = Math.max(0, (bucket >> PRECISION_BITS) - 1);
        long lowestUs = (long) (bucket - (shift << PRECISION_BITS)) << shift;
        target.recordLatencies(lowestUs, counts[offset + bucket]);
      }
    }
    Arrays.fill(counts, offset, offset + BUCKET_COUNT, 0);
  }

  private static int findBucket(long latencyUs) {
    int highestBit = Long.SIZE - 1 - Long.numberOfLeadingZeros(latencyUs | (1 << PRECISION_BITS));
    int shift = highestBit - PRECISION_BITS;
    return (shift << PRECISION_BITS) + (int) (latencyUs >>> shift);
  }
}
