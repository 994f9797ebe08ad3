package com.rivanne.history.bits;

import java.util.Arrays;
import java.util.Objects;

/**
 * Codes a key as its index among the keys so far, in as few bits as their count has. The next index
 * adds a key, which follows it. The writer and the reader update their instances alike. Not
 * thread-safe.
 */
public final class Dictionary {
  private static final long HASH_FACTOR = 0x9E37_79B9_7F4A_7C15L;

  private final int hintShift;
  // One more than the index of the last key with each hash, or 0. Only the writer uses them.
  private char[] hints = {};
  private long[] keys = new long[Short.SIZE];
  private int keyCount;
  private int indexWidth;

  /** More than about {@code 2^hintCountLog2 / 8} keys make writes slower. */
  public Dictionary(int hintCountLog2) {
    hintShift = Long.SIZE - hintCountLog2;
  }

  /** Call before the first write. */
  public void reset() {
    if (hints.length == 0) {
      hints = new char[1 << (Long.SIZE - hintShift)];
    }
    Arrays.fill(hints, (char) 0);
    keyCount = 0;
    indexWidth = 0;
  }

  public long getKey(int index) {
    return keys[index];
  }

  /** Returns the key's index. */
  public int writeKey(BitWriter bits, long key) {
    int hash = (int) ((key * HASH_FACTOR) >>> hintShift);
    int index = hints[hash] - 1;
    if (index < 0 || keys[index] != key) {
      return writeUnhintedKey(bits, key, hash);
    }
    bits.writeBits(index, indexWidth);
    return index;
  }

  public int readIndex(BitReader bits) {
    int index = (int) bits.readBits(indexWidth);
    if (index == keyCount) {
      addKey(bits.readLong());
    }
    return Objects.checkIndex(index, keyCount);
  }

  private int writeUnhintedKey(BitWriter bits, long key, int hash) {
    int index = hints[hash] == 0 ? keyCount : 0;
    while (index < keyCount && keys[index] != key) {
      index++;
    }
    hints[hash] = (char) Math.min(index + 1, Character.MAX_VALUE);
    bits.writeBits(index, indexWidth);
    if (index == keyCount) {
      bits.writeLong(key);
      addKey(key);
    }
    return index;
  }

  private void addKey(long key) {
    if (keyCount == keys.length) {
      keys = Arrays.copyOf(keys, 2 * keyCount);
    }
    keys[keyCount++] = key;
    indexWidth = Integer.SIZE - Integer.numberOfLeadingZeros(keyCount);
  }
}
