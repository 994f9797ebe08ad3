package com.rivanne.history.index;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.column.TableReader;
import com.rivanne.history.column.TableWriter;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The index entries of the newest blocks, in a chained hash table. Owned by an event loop; once the
 * table is full, another thread may call {@link #getEntries}. See also {@link IndexFilters}.
 *
 * <p>Entries are linked into their buckets only when a key of their kind is next looked up, so a
 * follower just appends. A bucket holds a small Bloom filter of its chain, so a lookup of an absent
 * hash reads one cache line.
 */
public final class RecentTable {
  // Links are entry indexes plus one, so that a zeroed array is empty.
  private static final int NO_LINK = 0;
  private static final int REQUEST_KIND = 0;
  private static final int ORDER_KIND = 1;

  // The columns of a snapshot.
  private static final int HASH_COLUMN = 0;
  private static final int BLOCK_COLUMN = 1;
  private static final int COLUMN_COUNT = 2;

  private final int capacity;
  private final int bucketShift;
  // The filter in the high half, and the first link in the low half.
  private final long[] buckets;
  private final EntryList entries = new EntryList(0);
  private int[] nextLinks = new int[0];
  // For request keys and for order keys, the entries below which all of that kind are linked.
  private final int[] linkedCounts = new int[2];
  private int requestKeyCount;

  public RecentTable(int capacityLog2) {
    int bucketBits = Math.max(0, capacityLog2 - 1);
    capacity = 1 << capacityLog2;
    bucketShift = KeyHasher.HASH_BITS - bucketBits;
    buckets = new long[1 << bucketBits];
  }

  /** Returns whether the table should be written out. It still accepts entries. */
  public boolean isFull() {
    return requestKeyCount >= capacity;
  }

  /**
   * Returns whether a table that is not full has too many order keys, or so many blocks before
   * {@code openBlock} that a merge of {@code maxTableCount} tables could not number them.
   */
  public boolean isOversized(long openBlock, long maxTableCount) {
    return entries.getCount() >= 2 * capacity
        || openBlock - entries.getFirstBlock() >= EntryList.BLOCK_OFFSET_LIMIT / maxTableCount / 2;
  }

  public void addEntry(long hash, long block) {
    entries.addEntry(hash, block);
    requestKeyCount += KeyHasher.isRequestHash(hash) ? 1 : 0;
  }

  /** Reads the buckets of {@code hashes} into the CPU cache, and returns an arbitrary value. */
  public long preloadHashes(long[] hashes, int hashCount) {
    long sum = 0;
    for (int index = 0; index < hashCount; index++) {
      sum += buckets[getBucket(hashes[index])];
    }
    return sum;
  }

  /** Sets the flag of each request hash that the table may have to 1. */
  public void flagHashes(long[] hashes, int hashCount, byte[] flags) {
    linkNewEntries(REQUEST_KIND);
    for (int index = 0; index < hashCount; index++) {
      if (getFirstLink(hashes[index]) != NO_LINK && containsHash(hashes[index])) {
        flags[index] = 1;
      }
    }
  }

  /** Adds the request keys so far to the filters that {@link #flagFilterMatches} reads. */
  void linkRequestKeys() {
    linkNewEntries(REQUEST_KIND);
  }

  /** As {@link #flagHashes}, but reads only the buckets' filters, and changes nothing. */
  void flagFilterMatches(long[] hashes, int hashCount, byte[] flags) {
    for (int index = 0; index < hashCount; index++) {
      if (matchesFilter(buckets[getBucket(hashes[index])], hashes[index])) {
        flags[index] = 1;
      }
    }
  }

  public boolean containsHash(long hash) {
    linkNewEntries(getKind(hash));
    for (int link = getFirstLink(hash); link != NO_LINK; link = nextLinks[link - 1]) {
      if (entries.getHash(link - 1) == hash) {
        return true;
      }
    }
    return false;
  }

  /** Passes the block of each entry with {@code hash} to {@code blocks}. */
  public void findBlocks(long hash, LongConsumer blocks) {
    linkNewEntries(getKind(hash));
    for (int link = getFirstLink(hash); link != NO_LINK; link = nextLinks[link - 1]) {
      if (entries.getHash(link - 1) == hash) {
        blocks.accept(entries.getBlock(link - 1));
      }
    }
  }

  /** Empties the table, for blocks from {@code firstBlock} on. */
  public void clear(long firstBlock) {
    Arrays.fill(buckets, NO_LINK);
    Arrays.fill(linkedCounts, 0);
    entries.clear(firstBlock);
    requestKeyCount = 0;
  }

  /** Copies the entries, and returns their encoder for any thread. */
  public Consumer<ByteWriter> captureState() {
    EntryList copy = entries.copy();
    return state -> {
      state.writeVarLong(copy.getFirstBlock());
      state.writeVarInt(copy.getCount());
      TableWriter table = new TableWriter(state, COLUMN_COUNT);
      for (int index = 0; index < copy.getCount(); index++) {
        table.addValue(HASH_COLUMN, copy.getHash(index));
        table.addValue(BLOCK_COLUMN, copy.getBlock(index));
        table.finishRow();
      }
      table.finishTable();
    };
  }

  public void restoreState(ByteReader state) {
    clear(state.readVarLong());
    int entryCount = state.readVarInt();
    TableReader table = new TableReader(state, COLUMN_COUNT);
    for (int index = 0; index < entryCount; index++) {
      table.startRow();
      addEntry(table.readValue(HASH_COLUMN), table.readValue(BLOCK_COLUMN));
    }
  }

  /** Reads the varint rows of releases up to 0.3.0. */
  public void restoreLegacyState(ByteReader state) {
    long firstBlock = state.readVarLong();
    clear(firstBlock);
    for (int remaining = state.readCount(); remaining > 0; remaining--) {
      addEntry(state.readVarLong(), firstBlock + state.readVarLong());
    }
  }

  EntryList getEntries() {
    return entries;
  }

  public long estimateHeapBytes() {
    return ((long) buckets.length + entries.getCapacity()) * Long.BYTES
        + (long) nextLinks.length * Integer.BYTES;
  }

  private static int getKind(long hash) {
    return KeyHasher.isRequestHash(hash) ? REQUEST_KIND : ORDER_KIND;
  }

  private void linkNewEntries(int kind) {
    if (linkedCounts[kind] < entries.getCount()) {
      linkEntries(kind);
    }
  }

  private void linkEntries(int kind) {
    if (nextLinks.length < entries.getCount()) {
      nextLinks = Arrays.copyOf(nextLinks, entries.getCapacity());
    }
    for (int index = linkedCounts[kind]; index < entries.getCount(); index++) {
      long hash = entries.getHash(index);
      if (getKind(hash) == kind) {
        long bucket = buckets[getBucket(hash)];
        nextLinks[index] = (int) bucket;
        long filter = (bucket >>> Integer.SIZE) | getFilterBits(hash);
        buckets[getBucket(hash)] = (filter << Integer.SIZE) | (index + 1);
      }
    }
    linkedCounts[kind] = entries.getCount();
  }

  /** Returns the chain of {@code hash}, or NO_LINK if the bucket's filter excludes the hash. */
  private int getFirstLink(long hash) {
    long bucket = buckets[getBucket(hash)];
    return matchesFilter(bucket, hash) ? (int) bucket : NO_LINK;
  }

  private static boolean matchesFilter(long bucket, long hash) {
    return (getFilterBits(hash) & ~(int) (bucket >>> Integer.SIZE)) == 0;
  }

  /** Selects two of 32 bits, by hash bits that tell neither the bucket nor the kind of key. */
  private static int getFilterBits(long hash) {
    return (1 << (int) (hash >>> 1)) | (1 << (int) (hash >>> 6));
  }

  private int getBucket(long hash) {
    return (int) (hash >>> bucketShift);
  }
}
