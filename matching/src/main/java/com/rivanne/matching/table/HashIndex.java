package com.rivanne.matching.table;

import java.util.function.IntPredicate;

/**
 * A multimap from a 32-bit hash to non-negative record indexes. Not thread-safe.
 *
 * <p>The top bits of the hash select one of many linear-probing segments, which grow separately.
 * One insertion therefore rehashes only a small fraction of the entries.
 *
 * <p>Almost every update misses the CPU cache. Updates are therefore buffered and applied in
 * groups, whose slots are first read in a tight loop so that the misses overlap.
 */
public final class HashIndex {
  private static final int SEGMENT_BITS = 5;
  private static final int INITIAL_SEGMENT_CAPACITY = 8;
  private static final int UPDATE_BUFFER_CAPACITY = 32;
  private static final long EMPTY = 0;
  private static final long REMOVAL_FLAG = 1L << 31;

  // An entry holds the hash in its high half and the record index plus 1 in its low half.
  private final long[][] segments = new long[1 << SEGMENT_BITS][INITIAL_SEGMENT_CAPACITY];
  private final int[] entryCounts = new int[1 << SEGMENT_BITS];
  private final long[] updates = new long[UPDATE_BUFFER_CAPACITY];
  private int updateCount;

  // Only written, so that the compiler cannot remove the reads that warm the cache.
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /**
   * Returns an index under {@code hash} that {@code matcher} accepts, or {@link RecordPool#NONE}.
   * The matcher may also be offered recently removed indexes, so it must check the record itself.
   */
  public int findEntry(int hash, IntPredicate matcher) {
    long[] entries = segments[getSegment(hash)];
    int mask = entries.length - 1;
    for (int slot = hash & mask; entries[slot] != EMPTY; slot = (slot + 1) & mask) {
      int recordIndex = getRecordIndex(entries[slot]);
      if (getHash(entries[slot]) == hash && matcher.test(recordIndex)) {
        return recordIndex;
      }
    }
    for (int index = 0; index < updateCount; index++) {
      long update = updates[index];
      if (getHash(update) == hash
          && (update & REMOVAL_FLAG) == 0
          && matcher.test(getRecordIndex(update))) {
        return getRecordIndex(update);
      }
    }
    return RecordPool.NONE;
  }

  /** Reads the first slot of {@code hash} into the CPU cache, and returns an arbitrary value. */
  public long preloadSlot(int hash) {
    long[] entries = segments[getSegment(hash)];
    return entries[hash & (entries.length - 1)];
  }

  /**
   * Returns the first index under {@code hash}, ignoring buffered updates, or {@link
   * RecordPool#NONE}.
   */
  public int guessEntry(int hash) {
    long[] entries = segments[getSegment(hash)];
    int mask = entries.length - 1;
    int slot = hash & mask;
    while (getHash(entries[slot]) != hash && entries[slot] != EMPTY) {
      slot = (slot + 1) & mask;
    }
    return getRecordIndex(entries[slot]);
  }

  public void addEntry(int hash, int recordIndex) {
    bufferUpdate(createEntry(hash, recordIndex));
  }

  public void removeEntry(int hash, int recordIndex) {
    bufferUpdate(createEntry(hash, recordIndex) | REMOVAL_FLAG);
  }

  private void bufferUpdate(long update) {
    updates[updateCount++] = update;
    if (updateCount == UPDATE_BUFFER_CAPACITY) {
      applyUpdates();
    }
  }

  private void applyUpdates() {
    long slotSum = 0;
    for (long update : updates) {
      slotSum += preloadSlot(getHash(update));
    }
    prefetchSink = slotSum;
    for (long update : updates) {
      if ((update & REMOVAL_FLAG) == 0) {
        applyAddition(update);
      } else {
        applyRemoval(update & ~REMOVAL_FLAG);
      }
    }
    updateCount = 0;
  }

  private void applyAddition(long entry) {
    int segment = getSegment(getHash(entry));
    entryCounts[segment]++;
    if (2 * entryCounts[segment] > segments[segment].length) {
      growSegment(segment);
    }
    insertEntry(segments[segment], entry);
  }

  private void applyRemoval(long entry) {
    int hash = getHash(entry);
    int segment = getSegment(hash);
    long[] entries = segments[segment];
    int mask = entries.length - 1;
    int gap = hash & mask;
    for (; entries[gap] != entry; gap = (gap + 1) & mask) {
      if (entries[gap] == EMPTY) {
        throw new IllegalStateException("record " + getRecordIndex(entry) + " is not indexed");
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

  private static int getRecordIndex(long entry) {
    return (int) entry - 1;
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  private static int getSegment(int hash) {
    return hash >>> (Integer.SIZE - SEGMENT_BITS);
  }
}
