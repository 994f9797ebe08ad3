package com.rivanne.history.index;

import java.util.Arrays;
import java.util.Objects;

/**
 * A growable list of index entries. An entry says that a block of the event log mentions a key with
 * a certain hash. Each is packed into one long that sorts by hash and then block. Not thread-safe.
 */
final class EntryList {
  private static final int ENTRY_BITS = Long.SIZE - 1;
  private static final int BLOCK_OFFSET_BITS = ENTRY_BITS - KeyHasher.HASH_BITS;
  private static final long BLOCK_OFFSET_LIMIT = 1L << BLOCK_OFFSET_BITS;
  private static final int MIN_GROWTH = 16;

  private long[] entries = new long[0];
  private int count;
  private long firstBlock;

  /** Creates a list for blocks from {@code firstBlock} on. */
  EntryList(long firstBlock) {
    this.firstBlock = firstBlock;
  }

  int getCount() {
    return count;
  }

  int getCapacity() {
    return entries.length;
  }

  long getFirstBlock() {
    return firstBlock;
  }

  long getHash(int index) {
    return entries[index] >>> BLOCK_OFFSET_BITS;
  }

  long getBlock(int index) {
    return firstBlock + (entries[index] & (BLOCK_OFFSET_LIMIT - 1));
  }

  void addEntry(long hash, long block) {
    if (count == entries.length) {
      entries = Arrays.copyOf(entries, count + count / 4 + MIN_GROWTH);
    }
    entries[count++] =
        (hash << BLOCK_OFFSET_BITS) | Objects.checkIndex(block - firstBlock, BLOCK_OFFSET_LIMIT);
  }

  void clear(long newFirstBlock) {
    count = 0;
    firstBlock = newFirstBlock;
  }

  /**
   * Returns a sorted copy. One counting pass over the leading hash bits leaves about two entries in
   * each bucket.
   *
   * @param prefixBits the number of leading hash bits that all entries share
   */
  EntryList copySorted(int prefixBits) {
    int bucketBits = Integer.SIZE - Integer.numberOfLeadingZeros(count / 4);
    int shift = ENTRY_BITS - prefixBits - bucketBits;
    int mask = (1 << bucketBits) - 1;
    int[] offsets = new int[mask + 2];
    for (int index = 0; index < count; index++) {
      offsets[(int) (entries[index] >>> shift) & mask]++;
    }
    for (int bucket = 1; bucket < offsets.length; bucket++) {
      offsets[bucket] += offsets[bucket - 1];
    }
    EntryList sorted = new EntryList(firstBlock);
    sorted.entries = new long[count];
    sorted.count = count;
    for (int index = 0; index < count; index++) {
      sorted.entries[--offsets[(int) (entries[index] >>> shift) & mask]] = entries[index];
    }
    for (int bucket = 0; bucket <= mask; bucket++) {
      if (offsets[bucket + 1] - offsets[bucket] > 1) {
        Arrays.sort(sorted.entries, offsets[bucket], offsets[bucket + 1]);
      }
    }
    return sorted;
  }

  EntryList copy() {
    EntryList copy = new EntryList(firstBlock);
    copy.entries = Arrays.copyOf(entries, count);
    copy.count = count;
    return copy;
  }
}
