package com.rivanne.settlement;

import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;

/** Reads the output of {@link GolombWriter}. Invalid bits throw {@link MalformedDataException}. */
final class GolombReader {
  private final byte[] bytes;
  private int bitOffset;

  GolombReader(byte[] bytes) {
    this.bytes = bytes;
  }

  long readBits(int bitCount) {
    long bits = peekBits() & ((1L << bitCount) - 1);
    bitOffset += bitCount;
    return bits;
  }

  long readCode(int order) {
    long bits = peekBits();
    int zeroCount = Long.numberOfTrailingZeros(bits);
    int suffixBitCount = zeroCount + order;
    int bitCount = zeroCount + 1 + suffixBitCount;
    if (bitCount > GolombWriter.MAX_CODE_BITS) {
      return readEscape();
    }
    bitOffset += bitCount;
    long leadingBit = 1L << suffixBitCount;
    return ((bits >>> (zeroCount + 1)) & (leadingBit - 1)) + leadingBit - (1L << order);
  }

  /** Reads a code whose value must be below {@code limit}. */
  int readCodeBelow(int order, int limit) {
    long value = readCode(order);
    if (value >= limit) {
      throw createException("a value below " + limit);
    }
    return (int) value;
  }

  private long readEscape() {
    long prefix = readBits(GolombWriter.MAX_CODE_BITS);
    long value = readBits(Integer.SIZE) | (readBits(Integer.SIZE) << Integer.SIZE);
    if (prefix != 0 || value < 0) {
      throw createException("a code");
    }
    return value;
  }

  /** Returns at least the next 57 bits. */
  private long peekBits() {
    int byteOffset = bitOffset >>> 3;
    if (byteOffset > bytes.length - Long.BYTES) {
      throw createException("more bits");
    }
    return LittleEndian.getLong(bytes, byteOffset) >>> (bitOffset & (Byte.SIZE - 1));
  }

  private MalformedDataException createException(String expected) {
    return new MalformedDataException("expected " + expected + " at bit " + bitOffset);
  }
}
