package com.rivanne.history.bits;

import com.rivanne.codec.LittleEndian;
import java.util.Arrays;

/** A growing stream of bits, lowest first. {@link BitReader} is its inverse. Not thread-safe. */
public final class BitWriter {
  /** The bits that may be written after each call of {@link #ensureWritable}. */
  public static final int MAX_RECORD_BITS = 4096;

  private static final int RESERVED_WORD_COUNT = MAX_RECORD_BITS / Long.SIZE + 2;

  // The word that holds the position is zero from there on. Later words are stale.
  private long[] words = new long[2 * RESERVED_WORD_COUNT];
  private int bitCount;

  public int getBitCount() {
    return bitCount;
  }

  public int getByteCount() {
    return Math.ceilDiv(bitCount, Byte.SIZE);
  }

  public void clear() {
    bitCount = 0;
    words[0] = 0;
  }

  public void ensureWritable() {
    if ((bitCount >>> 6) + RESERVED_WORD_COUNT > words.length) {
      words = Arrays.copyOf(words, words.length + words.length / 2);
    }
  }

  /** Appends {@code value}, which must fit in {@code width} bits, from 0 to 64. */
  public void writeBits(long value, int width) {
    long[] target = words;
    int position = bitCount;
    int index = position >>> 6;
    // A shift takes its distance modulo 64.
    target[index] |= value << position;
    target[index + 1] = (value >>> 1) >>> ~position;
    bitCount = position + width;
  }

  /** Appends any long as its width and its significant bits. */
  public void writeLong(long value) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(value);
    writeBits(width, BitReader.LONG_WIDTH_BITS);
    writeBits(value, width);
  }

  /** Copies {@link #getByteCount} bytes to {@code target}, and overwrites up to 7 more. */
  public void copyTo(byte[] target, int offset) {
    int wordCount = Math.ceilDiv(bitCount, Long.SIZE);
    for (int index = 0; index < wordCount; index++) {
      LittleEndian.putLong(target, offset + index * Long.BYTES, words[index]);
    }
  }
}
