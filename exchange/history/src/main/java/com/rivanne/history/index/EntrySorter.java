package com.rivanne.history.index;

import java.util.Arrays;

/**
 * Sorts packed index entries, whose leading bits are uniform, without allocating. A stable counting
 * pass leaves about one entry in each bucket, and an insertion sort finishes the order. If the
 * buckets are skewed, a comparison sort takes over.
 */
final class EntrySorter {
  private static final int MAX_MOVES_PER_ENTRY = 8;
  private static final ThreadLocal<EntrySorter> INSTANCES =
      ThreadLocal.withInitial(EntrySorter::new);

  private long[] sorted = {};
  private int[] offsets = {};

  private EntrySorter() {}

  static EntrySorter getThreadInstance() {
    return INSTANCES.get();
  }

  /**
   * Returns an array that starts with the first {@code count} entries in order, and is valid until
   * the next call. The entries must differ only in their lowest {@code keyBits} bits.
   */
  long[] sortEntries(long[] entries, int count, int keyBits) {
    if (sorted.length < count) {
      sorted = new long[count + count / 4];
    }
    distributeEntries(entries, count, keyBits);
    long remainingMoveCount = (long) MAX_MOVES_PER_ENTRY * count;
    for (int index = 1; index < count && remainingMoveCount >= 0; index++) {
      long entry = sorted[index];
      int target = index;
      for (; target > 0 && sorted[target - 1] > entry; target--) {
        sorted[target] = sorted[target - 1];
      }
      sorted[target] = entry;
      remainingMoveCount -= index - target;
    }
    if (remainingMoveCount < 0) {
      Arrays.sort(sorted, 0, count);
    }
    return sorted;
  }

  private void distributeEntries(long[] entries, int count, int keyBits) {
    int bucketBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    int bucketCount = 1 << bucketBits;
    int shift = keyBits - bucketBits;
    if (offsets.length < bucketCount) {
      offsets = new int[bucketCount];
    }
    Arrays.fill(offsets, 0, bucketCount, 0);
    for (int index = 0; index < count; index++) {
      offsets[(int) (entries[index] >>> shift) & (bucketCount - 1)]++;
    }
    for (int bucket = 1; bucket < bucketCount; bucket++) {
      offsets[bucket] += offsets[bucket - 1];
    }
    for (int index = count - 1; index >= 0; index--) {
      sorted[--offsets[(int) (entries[index] >>> shift) & (bucketCount - 1)]] = entries[index];
    }
  }
}
