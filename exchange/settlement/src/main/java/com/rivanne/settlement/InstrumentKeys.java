package com.rivanne.settlement;

import com.rivanne.codec.MalformedDataException;
import com.rivanne.codec.Varints;

/**
 * The instrument of each key of {@link PackedRows}. Once enough positions have been unpacked to pay
 * for it, a table also holds its varint. Not thread-safe.
 */
final class InstrumentKeys {
  private static final int ID_SHIFT = Integer.SIZE;
  // Covers the 65,536 IDs, rounded up to a multiple of any shard count.
  private static final int MAX_KEY_COUNT = 1 << 17;
  // A position without the table costs about as much as this many entries.
  private static final int ENTRIES_PER_POSITION = 8;
  private static final long[] NO_ENTRIES = {};

  private int shardCount;
  private int slotCount;
  private long positionCount;
  private long[] entries = NO_ENTRIES;

  /** Keeps the table if the counts are those of the previous chunk. */
  void setCounts(int newShardCount, int newSlotCount) {
    int keyCount = newShardCount * newSlotCount;
    if (keyCount > MAX_KEY_COUNT) {
      throw new MalformedDataException(keyCount + " keys exceed " + MAX_KEY_COUNT);
    }
    if (newShardCount != shardCount || newSlotCount != slotCount) {
      shardCount = newShardCount;
      slotCount = newSlotCount;
      positionCount = 0;
      entries = NO_ENTRIES;
    }
  }

  int getKeyCount() {
    return shardCount * slotCount;
  }

  int computeInstrumentId(int key) {
    return key % slotCount * shardCount + key / slotCount;
  }

  /** Announces {@code count} positions, for which it may build the table. */
  void expectPositions(int count) {
    positionCount += count;
    if (entries.length == 0 && positionCount * ENTRIES_PER_POSITION >= getKeyCount()) {
      buildEntries();
    }
  }

  /** Returns an entry for each key, or none. */
  long[] getEntries() {
    return entries;
  }

  static int getInstrumentId(long entry) {
    return (int) (entry >>> ID_SHIFT);
  }

  /** Returns the varint of the instrument ID, followed by the low bytes of {@code word}. */
  static long prependVarint(long entry, long word) {
    // A shift uses only the low 6 bits of its distance.
    return (int) entry >>> Byte.SIZE | word << entry;
  }

  static int getVarintBytes(long entry) {
    return ((int) entry & 0xFF) / Byte.SIZE;
  }

  private void buildEntries() {
    entries = new long[getKeyCount()];
    for (int key = 0; key < entries.length; key++) {
      long id = computeInstrumentId(key);
      int byteCount = Varints.getByteCount(id);
      long varintBits = (long) byteCount * Byte.SIZE;
      entries[key] = id << ID_SHIFT | Varints.encodeWord(id, byteCount) << Byte.SIZE | varintBits;
    }
  }
}
