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
  static final long BLOCK_OFFSET_LIMIT = 1L << BLOCK_OFFSET_BITS;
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
   * Returns a sorted copy, which is valid until this thread's next call on any list.
   *
   * @param prefixBits the number of leading hash bits that all entries share
   */
  EntryList copySorted(int prefixBits) {
    EntryList sorted = new EntryList(firstBlock);
    sorted.entries =
        EntrySorter.getThreadInstance().sortEntries(entries, count, ENTRY_BITS - prefixBits);
    sorted.count = count;
    return sorted;
  }

  EntryList copy() {
    EntryList copy = new EntryList(firstBlock);
    copy.entries = Arrays.copyOf(entries, count);
    copy.count = count;
    return copy;
  }
}
