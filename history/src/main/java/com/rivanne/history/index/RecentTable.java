package com.rivanne.history.index;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The index entries of the newest blocks, in a chained hash table. Entries are linked into their
 * buckets only when a lookup needs them, in a tight loop whose cache misses overlap. Owned by an
 * event loop; once the table is full, another thread may call {@link #copySortedEntries}.
 */
public final class RecentTable {
  // Links are entry indexes plus one, so that a zeroed array is empty.
  private static final int NO_LINK = 0;

  private final int bucketShift;
  private final int[] firstLinks;
  private final EntryList entries = new EntryList(0);
  private int[] nextLinks = new int[0];
  private int linkedCount;
  private int requestKeyCount;

  public RecentTable(int capacityLog2) {
    bucketShift = KeyHasher.HASH_BITS - capacityLog2;
    firstLinks = new int[1 << capacityLog2];
  }

  /** Returns whether the table should be written out. It still accepts entries. */
  public boolean isFull() {
    return requestKeyCount >= firstLinks.length;
  }

  public void addEntry(long hash, long block) {
    entries.addEntry(hash, block);
    requestKeyCount += KeyHasher.isRequestHash(hash) ? 1 : 0;
  }

  public boolean containsHash(long hash) {
    linkNewEntries();
    for (int link = firstLinks[getBucket(hash)]; link != NO_LINK; link = nextLinks[link - 1]) {
      if (entries.getHash(link - 1) == hash) {
        return true;
      }
    }
    return false;
  }

  /** Passes the block of each entry with {@code hash} to {@code blocks}. */
  public void findBlocks(long hash, LongConsumer blocks) {
    linkNewEntries();
    for (int link = firstLinks[getBucket(hash)]; link != NO_LINK; link = nextLinks[link - 1]) {
      if (entries.getHash(link - 1) == hash) {
        blocks.accept(entries.getBlock(link - 1));
      }
    }
  }

  /** Empties the table, for blocks from {@code firstBlock} on. */
  public void clear(long firstBlock) {
    Arrays.fill(firstLinks, NO_LINK);
    entries.clear(firstBlock);
    linkedCount = 0;
    requestKeyCount = 0;
  }

  /** Copies the entries, and returns their encoder for any thread. */
  public Consumer<ByteWriter> captureState() {
    EntryList copy = entries.copy();
    return state -> {
      state.writeVarLong(copy.getFirstBlock());
      state.writeVarInt(copy.getCount());
      for (int index = 0; index < copy.getCount(); index++) {
        state.writeVarLong(copy.getHash(index));
        state.writeVarLong(copy.getBlock(index) - copy.getFirstBlock());
      }
    };
  }

  public void restoreState(ByteReader state) {
    long firstBlock = state.readVarLong();
    clear(firstBlock);
    for (int remaining = state.readCount(); remaining > 0; remaining--) {
      addEntry(state.readVarLong(), firstBlock + state.readVarLong());
    }
  }

  EntryList copySortedEntries() {
    return entries.copySorted(0);
  }

  private void linkNewEntries() {
    if (nextLinks.length < entries.getCount()) {
      nextLinks = Arrays.copyOf(nextLinks, entries.getCapacity());
    }
    for (int index = linkedCount; index < entries.getCount(); index++) {
      int bucket = getBucket(entries.getHash(index));
      nextLinks[index] = firstLinks[bucket];
      firstLinks[bucket] = index + 1;
    }
    linkedCount = entries.getCount();
  }

  private int getBucket(long hash) {
    return (int) (hash >>> bucketShift);
  }
}
