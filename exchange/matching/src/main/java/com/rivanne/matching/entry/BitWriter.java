package com.rivanne.matching.entry;

import com.rivanne.codec.LittleEndian;

/** Writes fields of 0 to 63 bits, lowest bit first, without a branch. Not thread-safe. */
final class BitWriter {
  private final byte[] bytes;
  private int wordOffset;
  private long word;
  private int usedBits;

  /** {@code bytes} must have room for eight bytes after the last field. */
  BitWriter(byte[] bytes, int offset) {
    this.bytes = bytes;
    wordOffset = offset;
  }

  /** {@code value} must fit in {@code width} bits. */
  void writeBits(long value, int width) {
    long lowBits = word | (value << usedBits);
    LittleEndian.putLong(bytes, wordOffset, lowBits);
    int fullWordCount = (usedBits + width) >>> 6;
    word = (lowBits & (fullWordCount - 1)) | (value >>> 1 >>> (63 - usedBits));
    wordOffset += fullWordCount * Long.BYTES;
    usedBits = (usedBits + width) & 63;
  }

  /** Writes the bits that are left, pads their last byte with zeros, and returns the end offset. */
  int flushBits() {
    LittleEndian.putLong(bytes, wordOffset, word);
    return wordOffset + Math.ceilDiv(usedBits, Byte.SIZE);
  }
}
