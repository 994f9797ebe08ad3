package com.rivanne.history.column;

import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;

/**
 * Packs a column of words by omitting the bit positions that rarely vary. A word may hold several
 * generously sized fields, since one {@link Long#compress} narrows them all.
 *
 * <pre>
 * column  = 0 | count:varint base:mask commonMask:mask commonBits patches
 * patches = 0 | count:varint rareMask:mask indexes rareBits
 * mask    = presence:u8 nonZeroBytes
 * </pre>
 *
 * <p>Each word is first XORed with {@code base}. {@code commonBits} has its bits under {@code
 * commonMask}, and a word with any other bit gets a patch. The bytes depend only on the words.
 * {@link WordReader} is the inverse. Reusable and not thread-safe.
 */
public final class WordPacker {
  /** The most words in a column. */
  public static final int MAX_COUNT = 1 << 14;

  /** The elements after a column's words that {@link #packWords} may overwrite. */
  public static final int PADDING_COUNT = 4;

  static final long HIGH_BIT_OF_EACH_BYTE = 0x8080_8080_8080_8080L;

  private static final int GROUP_SIZE = PADDING_COUNT;
  private static final int SAMPLE_COUNT = 40;

  private final long[] patchIndexes = new long[MAX_COUNT + PADDING_COUNT];
  private final long[] patchWords = new long[MAX_COUNT + PADDING_COUNT];

  /** Appends the first {@code count} of {@code words}, and may overwrite them. */
  public void packWords(long[] words, int count, ByteWriter target) {
    target.writeVarInt(count);
    if (count == 0) {
      return;
    }
    long base = words[0] & words[count / 4] & words[count / 2] & words[count - 1];
    long commonMask = widenMask(findCommonBits(words, count, base));
    base &= ~commonMask;
    for (int index = 0; base != 0 && index < count; index++) {
      words[index] ^= base;
    }
    writeMask(base, target);
    writeMask(commonMask, target);
    writeBits(words, count, commonMask, target);
    int patchCount = findPatches(words, count, ~commonMask);
    target.writeVarInt(patchCount);
    if (patchCount > 0) {
      writePatches(words, count, commonMask, patchCount, target);
    }
  }

  /** Maps a signed value to an unsigned one of about twice its magnitude. */
  public static long encodeSigned(long value) {
    return (value << 1) ^ (value >> (Long.SIZE - 1));
  }

  public static long decodeSigned(long code) {
    return (code >>> 1) ^ -(code & 1);
  }

  /** A patch takes about 20 bits, so a position is worth storing if one word in 20 uses it. */
  private static long findCommonBits(long[] words, int count, long base) {
    long seenOnce = 0;
    long seenTwice = 0;
    long seenThrice = 0;
    int step = Math.max(1, count / SAMPLE_COUNT);
    for (int index = 0; index < count; index += step) {
      long word = words[index] ^ base;
      seenThrice |= seenTwice & word;
      seenTwice |= seenOnce & word;
      seenOnce |= word;
    }
    return count >= SAMPLE_COUNT ? seenThrice : count >= SAMPLE_COUNT / 3 ? seenTwice : seenOnce;
  }

  private static void writeMask(long mask, ByteWriter target) {
    long lowBits = ~HIGH_BIT_OF_EACH_BYTE;
    long presenceBits = (((mask & lowBits) + lowBits) | mask) & HIGH_BIT_OF_EACH_BYTE;
    target.ensureWritable(1 + Long.BYTES);
    int offset = target.reserveBytes(1 + Long.bitCount(presenceBits));
    byte[] bytes = target.getArray();
    bytes[offset] = (byte) Long.compress(presenceBits, HIGH_BIT_OF_EACH_BYTE);
    LittleEndian.putLong(bytes, offset + 1, Long.compress(mask, selectBytes(presenceBits)));
  }

  /** Returns all bits of the bytes whose high bit {@code presenceBits} has. */
  static long selectBytes(long presenceBits) {
    return (presenceBits >>> (Byte.SIZE - 1)) * 0xFF;
  }

  private static long widenMask(long mask) {
    return Long.bitCount(mask) > ColumnFormat.MAX_UNALIGNED_WIDTH ? -1 : mask;
  }

  static long getIndexMask(int count) {
    return -1L >>> Long.numberOfLeadingZeros(count);
  }

  /**
   * Lists the words with bits under {@code rareMask}, and counts them. The padding must be 0. It
   * first lists the groups that have such a word, since a branch on each would be unpredictable.
   */
  private int findPatches(long[] words, int count, long rareMask) {
    long[] groupStarts = patchWords;
    int groupCount = 0;
    for (int start = 0; start < count; start += GROUP_SIZE) {
      long usedBits = words[start] | words[start + 1] | words[start + 2] | words[start + 3];
      groupStarts[groupCount] = start;
      groupCount += countNonZero(usedBits & rareMask);
    }
    long[] indexes = patchIndexes;
    int patchCount = 0;
    for (int group = 0; group < groupCount; group++) {
      int start = (int) groupStarts[group];
      for (int index = 0; index < GROUP_SIZE; index++) {
        indexes[patchCount] = (long) start + index;
        patchCount += countNonZero(words[start + index] & rareMask);
      }
    }
    return patchCount;
  }

  /** Returns 0 if {@code value} is 0 and otherwise 1, without a branch. */
  public static int countNonZero(long value) {
    return (int) ((value | -value) >>> (Long.SIZE - 1));
  }

  private void writePatches(
      long[] words, int count, long commonMask, int patchCount, ByteWriter target) {
    long[] indexes = patchIndexes;
    long[] rareBits = patchWords;
    long usedBits = 0;
    for (int patch = 0; patch < patchCount; patch++) {
      rareBits[patch] = words[(int) indexes[patch]] & ~commonMask;
      usedBits |= rareBits[patch];
    }
    long rareMask = widenMask(usedBits);
    writeMask(rareMask, target);
    writeBits(indexes, patchCount, getIndexMask(count), target);
    writeBits(rareBits, patchCount, rareMask, target);
  }

  /** Appends the bits under {@code mask}, with two words in one store if they fit. */
  private static void writeBits(long[] words, int count, long mask, ByteWriter target) {
    for (int index = 0; index < PADDING_COUNT; index++) {
      words[count + index] = 0;
    }
    int width = Long.bitCount(mask);
    int byteCount = ColumnFormat.getByteCount(count, width);
    target.ensureWritable(byteCount + Long.BYTES);
    int offset = target.reserveBytes(byteCount);
    byte[] bytes = target.getArray();
    if (width == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        LittleEndian.putLong(bytes, offset + index * Long.BYTES, words[index]);
      }
    } else if (2 * width > ColumnFormat.MAX_UNALIGNED_WIDTH) {
      writeSingles(words, count, mask, bytes, offset);
    } else if (width > 0) {
      writePairs(words, count, mask, bytes, offset);
    }
  }

  private static void writeSingles(long[] words, int count, long mask, byte[] bytes, int offset) {
    int width = Long.bitCount(mask);
    int bitOffset = offset * Byte.SIZE;
    long pendingBits = 0;
    for (int index = 0; index < count; index++) {
      pendingBits =
          storeBits(bytes, bitOffset, pendingBits, Long.compress(words[index], mask), width);
      bitOffset += width;
    }
  }

  private static void writePairs(long[] words, int count, long mask, byte[] bytes, int offset) {
    int width = Long.bitCount(mask);
    int bitOffset = offset * Byte.SIZE;
    long pendingBits = 0;
    for (int index = 0; index < count; index += 2) {
      long pair =
          Long.compress(words[index], mask) | (Long.compress(words[index + 1], mask) << width);
      pendingBits = storeBits(bytes, bitOffset, pendingBits, pair, 2 * width);
      bitOffset += 2 * width;
    }
  }

  /** Takes and returns the bits of the last byte, as far as that is incomplete. */
  private static long storeBits(
      byte[] bytes, int bitOffset, long pendingBits, long bits, int width) {
    int pendingCount = bitOffset & 7;
    long word = pendingBits | (bits << pendingCount);
    LittleEndian.putLong(bytes, bitOffset >>> 3, word);
    return word >>> ((pendingCount + width) & ~7);
  }
}
