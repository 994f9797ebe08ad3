package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;

/** Holds and iterates over a column that {@link WordPacker} wrote. Reusable and not thread-safe. */
public final class WordReader {
  private long[] words = {0};
  private int count;
  private int index;

  /** Consumes one column of {@code source}, whose array must have at least 8 bytes. */
  public void readColumn(ByteReader source) {
    index = 0;
    count = readCount(source);
    if (count == 0) {
      return;
    }
    if (words.length <= count) {
      words = new long[Math.max(count + 1, 2 * words.length)];
    }
    long base = readMask(source);
    long mask = readMask(source);
    expandWords(source.getArray(), skipBits(source, count, mask), mask, base, words, count);
    int patchCount = readCount(source);
    if (patchCount > 0) {
      applyPatches(source, patchCount);
    }
  }

  /** Consumes one column of {@code source} without decoding it. */
  static void skipColumn(ByteReader source) {
    int wordCount = readCount(source);
    if (wordCount == 0) {
      return;
    }
    readMask(source);
    skipBits(source, wordCount, readMask(source));
    int patchCount = readCount(source);
    if (patchCount > 0) {
      long rareMask = readMask(source);
      skipBits(source, patchCount, WordPacker.getIndexMask(wordCount));
      skipBits(source, patchCount, rareMask);
    }
  }

  public int getCount() {
    return count;
  }

  /** Returns an arbitrary word for a {@code wordIndex} equal to {@link #getCount}. */
  public long getWord(int wordIndex) {
    return words[wordIndex];
  }

  public long readWord() {
    return readWordIf(1);
  }

  /** Reads a word if {@code wordCount} is 1, and returns an arbitrary one if it is 0. */
  long readWordIf(int wordCount) {
    long word = words[index];
    index += wordCount;
    if (index > count) {
      throw new MalformedDataException("column has only " + count + " words");
    }
    return word;
  }

  /** Returns the next word, or {@code defaultWord} at the end of the column. */
  public long readWordOr(long defaultWord) {
    return index == count ? defaultWord : words[index++];
  }

  private static int readCount(ByteReader source) {
    int count = source.readVarInt();
    if (count > WordPacker.MAX_COUNT) {
      throw new MalformedDataException(
          "column length " + count + " exceeds " + WordPacker.MAX_COUNT);
    }
    return count;
  }

  private static long readMask(ByteReader source) {
    long presenceBits = Long.expand(source.readByte(), WordPacker.HIGH_BIT_OF_EACH_BYTE);
    long presentBytes = WordPacker.selectBytes(presenceBits);
    return expandWord(source.getArray(), skipBits(source, 1, presentBytes), presentBytes);
  }

  /** Returns the offset of the first skipped bit. */
  private static long skipBits(ByteReader source, int valueCount, long mask) {
    int byteCount = ColumnFormat.getByteCount(valueCount, Long.bitCount(mask));
    return (long) source.skipBytes(byteCount) * Byte.SIZE;
  }

  private static void expandWords(
      byte[] bytes, long firstBit, long mask, long base, long[] target, int wordCount) {
    int width = Long.bitCount(mask);
    long bitOffset = firstBit;
    if ((firstBit + (long) wordCount * width) / Byte.SIZE + Long.BYTES <= bytes.length) {
      for (int word = 0; word < wordCount; word++, bitOffset += width) {
        long bits = LittleEndian.getLong(bytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
        target[word] = Long.expand(bits, mask) ^ base;
      }
      return;
    }
    for (int word = 0; word < wordCount; word++, bitOffset += width) {
      target[word] = expandWord(bytes, bitOffset, mask) ^ base;
    }
  }

  private static long expandWord(byte[] bytes, long bitOffset, long mask) {
    // The last values of the array are read from its last word.
    int offset = Math.min((int) (bitOffset >>> 3), bytes.length - Long.BYTES);
    return Long.expand(LittleEndian.getLong(bytes, offset) >>> (bitOffset - offset * 8L), mask);
  }

  private void applyPatches(ByteReader source, int patchCount) {
    byte[] bytes = source.getArray();
    long rareMask = readMask(source);
    long indexMask = WordPacker.getIndexMask(count);
    long indexOffset = skipBits(source, patchCount, indexMask);
    long bitOffset = skipBits(source, patchCount, rareMask);
    for (int patch = 0; patch < patchCount; patch++) {
      words[(int) expandWord(bytes, indexOffset, indexMask)] ^=
          expandWord(bytes, bitOffset, rareMask);
      indexOffset += Long.bitCount(indexMask);
      bitOffset += Long.bitCount(rareMask);
    }
  }
}
