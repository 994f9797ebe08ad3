package com.rivanne.matching.table;

import com.rivanne.collections.RecordPool;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A multimap from a 32-bit hash to the indexes of a {@link RecordPool}. Not thread-safe.
 *
 * <p>Entries are in linear-probing segments. A small index is one segment, which doubles as it
 * fills. A segment of the largest size is split instead, by the next of the hash's top bits
 * (extendible hashing), so one insertion rehashes a bounded number of entries.
 *
 * <p>Almost every access to a segment misses the CPU cache, and most entries are removed soon. So a
 * new entry stays in a small direct-mapped table until another displaces it. Updates of segments
 * are buffered and applied in groups, whose slots are first read in a loop that overlaps the
 * misses. Whether an update is needed is unpredictable, so it is buffered without a branch.
 */
public final class HashIndex {
  private static final int INITIAL_SEGMENT_CAPACITY = 8;
  private static final int MAX_SEGMENT_CAPACITY = 1 << 16;
  // The hash bits that no slot number uses.
  private static final int MAX_PREFIX_BITS = 16;
  private static final int MIN_SLOTS_PER_ENTRY = 4;
  private static final int RECENT_CAPACITY = 512;
  private static final int SLOTS_PER_CACHE_LINE = 8;
  private static final int BUFFER_CAPACITY = 32;
  private static final long EMPTY = 0;

  // Indexed by the top directoryBits of a hash. A segment with a shorter prefix occurs repeatedly.
  private Segment[] directory = {new Segment(0, INITIAL_SEGMENT_CAPACITY)};
  private int directoryBits;

  private final long[] recentEntries = new long[RECENT_CAPACITY];
  private final long[] additions = new long[BUFFER_CAPACITY];
  private final long[] removals = new long[BUFFER_CAPACITY];
  private int additionCount;
  private int removalCount;

  // Only written, so that the compiler cannot remove the reads that warm the cache.
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /**
   * Returns the most probable index under {@code hash}, or {@link RecordPool#NONE}. The guess can
   * be wrong in either direction.
   */
  public int guessEntry(int hash) {
    long recent = recentEntries[getRecentSlot(hash)];
    if (getHash(recent) == hash) {
      return (int) recent;
    }
    long[] entries = getSegment(hash).entries;
    int mask = entries.length - 1;
    int slot = hash & mask;
    while (getHash(entries[slot]) != hash && entries[slot] != EMPTY) {
      slot = (slot + 1) & mask;
    }
    return (int) entries[slot];
  }

  /**
   * Returns an index under {@code hash} that {@code matcher} accepts, or {@link RecordPool#NONE}.
   * The matcher may also be offered recently removed indexes, so it must check the record itself.
   */
  public int findEntry(int hash, IntPredicate matcher) {
    long recent = recentEntries[getRecentSlot(hash)];
    if (isMatch(recent, hash, matcher)) {
      return (int) recent;
    }
    long[] entries = getSegment(hash).entries;
    int mask = entries.length - 1;
    for (int slot = hash & mask; entries[slot] != EMPTY; slot = (slot + 1) & mask) {
      if (isMatch(entries[slot], hash, matcher)) {
        return (int) entries[slot];
      }
    }
    for (int index = 0; index < additionCount; index++) {
      if (isMatch(additions[index], hash, matcher)) {
        return (int) additions[index];
      }
    }
    return RecordPool.NONE;
  }

  /** Reads the segment's slot for {@code hash} into the CPU cache. Returns an arbitrary value. */
  public long preloadSlot(int hash) {
    long[] entries = getSegment(hash).entries;
    return entries[hash & (entries.length - 1)];
  }

  /** Reads all recent entries into the CPU cache. Returns an arbitrary value. */
  public long preloadRecentEntries() {
    long sum = 0;
    for (int slot = 0; slot < RECENT_CAPACITY; slot += SLOTS_PER_CACHE_LINE) {
      sum += recentEntries[slot];
    }
    return sum;
  }

  /** Returns 0 if {@code hash} has a recent entry, and otherwise 1, without a branch. */
  public int countSegmentLookups(int hash) {
    return countNonZero(getHash(recentEntries[getRecentSlot(hash)]) ^ hash);
  }

  public void addEntry(int hash, int recordIndex) {
    long displaced = recentEntries[getRecentSlot(hash)];
    recentEntries[getRecentSlot(hash)] = createEntry(hash, recordIndex);
    additions[additionCount] = displaced;
    additionCount += countNonZero(displaced);
    if (additionCount == BUFFER_CAPACITY) {
      applyUpdates();
    }
  }

  public void removeEntry(int hash, int recordIndex) {
    long entry = createEntry(hash, recordIndex);
    int displacedCount = countNonZero(recentEntries[getRecentSlot(hash)] ^ entry);
    recentEntries[getRecentSlot(hash)] &= -displacedCount;
    removals[removalCount] = entry;
    removalCount += displacedCount;
    if (removalCount == BUFFER_CAPACITY) {
      applyUpdates();
    }
  }

  /** Empties the index, and releases its segments. */
  public void removeAllEntries() {
    directory = new Segment[] {new Segment(0, INITIAL_SEGMENT_CAPACITY)};
    directoryBits = 0;
    Arrays.fill(recentEntries, EMPTY);
    additionCount = 0;
    removalCount = 0;
  }

  /**
   * Returns the heap of the segments, and of their growth if that is near. Removals shrink none.
   */
  public long estimateHeapBytes() {
    long byteCount = 0;
    for (int index = 0; index < directory.length; ) {
      Segment segment = directory[index];
      byteCount += segment.estimateHeapBytes();
      index += 1 << (directoryBits - segment.prefixBits);
    }
    return byteCount;
  }

  /** Additions come first, because a removal may concern one of them. */
  private void applyUpdates() {
    prefetchSink = preloadSlots(additions, additionCount) + preloadSlots(removals, removalCount);
    for (int index = 0; index < additionCount; index++) {
      applyAddition(additions[index]);
    }
    for (int index = 0; index < removalCount; index++) {
      applyRemoval(removals[index]);
    }
    additionCount = 0;
    removalCount = 0;
  }

  private long preloadSlots(long[] updates, int updateCount) {
    long sum = 0;
    for (int index = 0; index < updateCount; index++) {
      sum += preloadSlot(getHash(updates[index]));
    }
    return sum;
  }

  private void applyAddition(long entry) {
    Segment segment = getSegment(getHash(entry));
    segment.insertEntry(entry);
    if (MIN_SLOTS_PER_ENTRY * segment.entryCount > segment.entries.length) {
      growSegment(segment, getHash(entry));
    }
  }

  private void applyRemoval(long entry) {
    int hash = getHash(entry);
    Segment segment = getSegment(hash);
    long[] entries = segment.entries;
    int mask = entries.length - 1;
    int gap = hash & mask;
    for (; entries[gap] != entry; gap = (gap + 1) & mask) {
      if (entries[gap] == EMPTY) {
        throw new IllegalStateException("record " + (int) entry + " is not indexed");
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
    segment.entryCount--;
  }

  /** Replaces {@code full}, the segment of {@code hash}, by a larger one or by two halves. */
  private void growSegment(Segment full, int hash) {
    int capacity = full.entries.length;
    if (capacity < MAX_SEGMENT_CAPACITY || full.prefixBits == MAX_PREFIX_BITS) {
      installSegment(new Segment(full.prefixBits, 2 * capacity), hash);
    } else {
      int splitBit = Integer.MIN_VALUE >>> full.prefixBits;
      installSegment(new Segment(full.prefixBits + 1, capacity), hash);
      installSegment(new Segment(full.prefixBits + 1, capacity), hash ^ splitBit);
    }
    for (long entry : full.entries) {
      if (entry != EMPTY) {
        getSegment(getHash(entry)).insertEntry(entry);
      }
    }
  }

  /** Makes {@code segment} the segment of every hash that shares its prefix with {@code hash}. */
  private void installSegment(Segment segment, int hash) {
    if (segment.prefixBits > directoryBits) {
      Segment[] oldDirectory = directory;
      directory = new Segment[1 << ++directoryBits];
      Arrays.setAll(directory, index -> oldDirectory[index / 2]);
    }
    int indexCount = 1 << (directoryBits - segment.prefixBits);
    int firstIndex = getDirectoryIndex(hash) & -indexCount;
    Arrays.fill(directory, firstIndex, firstIndex + indexCount, segment);
  }

  private Segment getSegment(int hash) {
    return directory[getDirectoryIndex(hash)];
  }

  private int getDirectoryIndex(int hash) {
    return (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - directoryBits));
  }

  private static boolean isMatch(long entry, int hash, IntPredicate matcher) {
    return getHash(entry) == hash && entry != EMPTY && matcher.test((int) entry);
  }

  /** Returns 1 unless {@code value} is 0, without a branch. */
  private static int countNonZero(long value) {
    return (int) ((value | -value) >>> 63);
  }

  private static int getRecentSlot(int hash) {
    return hash & (RECENT_CAPACITY - 1);
  }

  private static long createEntry(int hash, int recordIndex) {
    return ((long) hash << Integer.SIZE) | recordIndex;
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  /** The entries whose hashes agree in their top {@code prefixBits}. */
  private static final class Segment {
    final int prefixBits;
    // An entry holds the hash in its high half and the record index in its low half.
    final long[] entries;
    int entryCount;

    Segment(int prefixBits, int capacity) {
      this.prefixBits = prefixBits;
      this.entries = new long[capacity];
    }

    long estimateHeapBytes() {
      int maxEntryCount = entries.length / MIN_SLOTS_PER_ENTRY;
      if (!RecordPool.isNearGrowth(maxEntryCount - entryCount, maxEntryCount)) {
        return RecordPool.estimateArrayBytes(entries.length);
      }
      return entries.length < MAX_SEGMENT_CAPACITY
          ? RecordPool.estimateArrayBytes(2 * entries.length)
          : 2 * RecordPool.estimateArrayBytes(entries.length);
    }

    void insertEntry(long entry) {
      int mask = entries.length - 1;
      int slot = getHash(entry) & mask;
      while (entries[slot] != EMPTY) {
        slot = (slot + 1) & mask;
      }
      entries[slot] = entry;
      entryCount++;
    }
  }
}
