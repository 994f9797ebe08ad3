package com.rivanne.settlement;

import com.rivanne.codec.MalformedDataException;
import com.rivanne.codec.Varints;

/** The instrument of each key of {@link PackedRows}, with its varint. Immutable. */
final class InstrumentKeys {
  private static final int ID_SHIFT = Integer.SIZE;
  // Covers the 65,536 IDs, rounded up to a multiple of any shard count.
  private static final int MAX_KEY_COUNT = 1 << 17;

  // The chunks of a cluster nearly always have the same keys.
  private static volatile InstrumentKeys latest = new InstrumentKeys(1, 1);

  private final int shardCount;
  private final long[] entries;

  private InstrumentKeys(int shardCount, int slotCount) {
    this.shardCount = shardCount;
    entries = new long[shardCount * slotCount];
    for (int key = 0; key < entries.length; key++) {
      long id = (long) key % slotCount * shardCount + key / slotCount;
      int byteCount = Varints.getByteCount(id);
      entries[key] =
          id << ID_SHIFT | Varints.encodeWord(id, byteCount) << Byte.SIZE | 8L * byteCount;
    }
  }

  /** Returns an entry for each key, which the caller must not change. */
  static long[] getEntries(int shardCount, int slotCount) {
    int keyCount = shardCount * slotCount;
    if (keyCount > MAX_KEY_COUNT) {
      throw new MalformedDataException(keyCount + " keys exceed " + MAX_KEY_COUNT);
    }
    InstrumentKeys keys = latest;
    if (keys.shardCount != shardCount || keys.entries.length != keyCount) {
      keys = new InstrumentKeys(shardCount, slotCount);
      latest = keys;
    }
    return keys.entries;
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
}
