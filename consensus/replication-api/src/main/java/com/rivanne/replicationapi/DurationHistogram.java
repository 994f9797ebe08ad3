package com.rivanne.replicationapi;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Counts durations in fixed buckets. Recording does not allocate. Not thread-safe. */
public final class DurationHistogram {
  /** The inclusive upper bounds of the buckets. One more bucket has no bound. */
  private static final long[] BOUNDS_US = {
    250, 500, 750, 1_000, 1_500, 2_000, 3_000, 4_000, 5_000, 7_500, 10_000, 15_000, 20_000, 30_000,
    50_000, 75_000, 100_000, 150_000, 250_000, 500_000, 1_000_000, 2_500_000, 5_000_000
  };

  private static final long BOUND_STEP_US = 250;

  // The bucket of each multiple of BOUND_STEP_US, and last the unbounded one. A search would have
  // branches that the first long duration takes, which deoptimizes the caller during a stall.
  private static final byte[] BUCKET_BY_STEP = createBucketTable();

  private final long[] counts = new long[BOUNDS_US.length + 1];
  private long sumUs;

  public static long[] getBoundsUs() {
    return BOUNDS_US.clone();
  }

  /** Counts {@code durationNs} {@code weight} times. */
  public void recordDuration(long durationNs, int weight) {
    long durationUs = Math.max(0, durationNs) / TimeUnit.MICROSECONDS.toNanos(1);
    long step = (durationUs + BOUND_STEP_US - 1) / BOUND_STEP_US;
    counts[BUCKET_BY_STEP[(int) Math.min(step, BUCKET_BY_STEP.length - 1)]] += weight;
    sumUs += durationUs * weight;
  }

  public void addHistogram(DurationHistogram other) {
    Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
    sumUs += other.sumUs;
  }

  /** Returns the count of each bucket of {@link #getBoundsUs}, not cumulative. */
  public long[] getCounts() {
    return counts.clone();
  }

  public long getSumUs() {
    return sumUs;
  }

  /** Replaces the content with the output of {@link #writeTo}. */
  public void readFrom(ByteReader reader) {
    Arrays.setAll(counts, _ -> reader.readVarLong());
    sumUs = reader.readVarLong();
  }

  public void writeTo(ByteWriter writer) {
    Arrays.stream(counts).forEach(writer::writeVarLong);
    writer.writeVarLong(sumUs);
  }

  private static byte[] createBucketTable() {
    byte[] table = new byte[(int) (BOUNDS_US[BOUNDS_US.length - 1] / BOUND_STEP_US) + 2];
    for (int bucket = 0; bucket < BOUNDS_US.length; bucket++) {
      int firstStepAbove = (int) (BOUNDS_US[bucket] / BOUND_STEP_US) + 1;
      Arrays.fill(table, firstStepAbove, table.length, (byte) (bucket + 1));
    }
    return table;
  }
}
