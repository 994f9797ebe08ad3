package com.rivanne.matching.table;

import java.util.function.IntPredicate;

/**
 * A multimap from a 32-bit hash to non-negative record indexes. Not thread-safe.
 *
 * <p>The top bits of the hash select one of many linear-probing segments, which grow separately.
 * One insertion therefore rehashes only a small fraction of the entries.
 */
public final class HashIndex {
  private static final int SEGMENT_BITS = 6;
  private static final int INITIAL_SEGMENT_CAPACITY = 8;
  private static final long EMPTY = 0;

  // An entry holds the hash in its high half and the record index plus 1 in its low half.
  private final long[][] segments = new long[1 << SEGMENT_BITS][INITIAL_SEGMENT_CAPACITY];
  private final int[] entryCounts = new int[1 << SEGMENT_BITS];

  /** Returns the index under {@code hash} that {@code matcher} accepts, or {@code NONE}. */
  public int findEntry(int hash, IntPredicate matcher) {
    long[] entries = segments[getSegment(hash)];
    int mask = entries.length - 1;
    for (int slot = hash & mask; entries[slot] != EMPTY; slot = (slot + 1) & mask) {
      int recordIndex = (int) entries[slot] - 1;
      if (getHash(entries[slot]) == hash && matcher.test(recordIndex)) {
        return recordIndex;
      }
    }
    return RecordPool.NONE;
  }

  public void addEntry(int hash, int recordIndex) {
    int segment = getSegment(hash);
    entryCounts[segment]++;
    if (2 * entryCounts[segment] > segments[segment].length) {
      growSegment(segment);
    }
    insertEntry(segments[segment], createEntry(hash, recordIndex));
  }

  public void removeEntry(int hash, int recordIndex) {
    int segment = getSegment(hash);
    long[] entries = segments[segment];
    int mask = entries.length - 1;
    long entry = createEntry(hash, recordIndex);
    int gap = hash & mask;
    for (; entries[gap] != entry; gap = (gap + 1) & mask) {
      if (entries[gap] == EMPTY) {
        throw new IllegalStateException("record " + recordIndex + " is not indexed");
      }
    }
    // Backward-shift deletion: move up each later entry whose probe sequence crosses the gap.
    for (int slot = (gap + 1) & mask; entries[slot] != EMPTY; slot = (slot + 1) & mask) {
      if (((slot - getHash(entries[slot])) & mask) >= ((slot - gap) & mask)) {
        entries[gap] = entries[slot];
        gap = slot;
      }
    }
    entries[gap] = EMPTY;
    entryCounts[segment]--;
  }

  private void growSegment(int segment) {
    long[] grown = new long[2 * segments[segment].length];
    for (long entry : segments[segment]) {
      if (entry != EMPTY) {
        insertEntry(grown, entry);
      }
    }
    segments[segment] = grown;
  }

  private static void insertEntry(long[] entries, long entry) {
    int mask = entries.length - 1;
    int slot = getHash(entry) & mask;
    while (entries[slot] != EMPTY) {
      slot = (slot + 1) & mask;
    }
    entries[slot] = entry;
  }

  private static long createEntry(int hash, int recordIndex) {
    return ((long) hash << Integer.SIZE) | (recordIndex + 1L);
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  private static int getSegment(int hash) {
    return hash >>> (Integer.SIZE - SEGMENT_BITS);
  }
}
