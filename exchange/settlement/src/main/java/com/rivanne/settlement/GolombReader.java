package com.rivanne.settlement;

import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;

/** Reads the output of {@link GolombWriter}. Invalid bits throw {@link MalformedDataException}. */
final class GolombReader {
  private final byte[] bytes;
  private int bitOffset;
  private long secondValue;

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
    int bitCount = 2 * zeroCount + 1 + order;
    if (bitCount > GolombWriter.MAX_CODE_BITS) {
      return readEscape();
    }
    bitOffset += bitCount;
    return decodeValue(bits, zeroCount, order);
  }

  /**
   * Reads two codes. Returns the first, and keeps the second for {@link #getSecondValue}. Each code
   * must wait for the length of the one before, so one load for both is faster.
   */
  long readPair(int firstOrder, int secondOrder) {
    long bits = peekBits();
    int firstZeroCount = Long.numberOfTrailingZeros(bits);
    int firstBitCount = 2 * firstZeroCount + 1 + firstOrder;
    long secondBits = bits >>> firstBitCount;
    int secondZeroCount = Long.numberOfTrailingZeros(secondBits);
    int bitCount = firstBitCount + 2 * secondZeroCount + 1 + secondOrder;
    if (bitCount > GolombWriter.MAX_CODE_BITS) {
      long firstValue = readCode(firstOrder);
      secondValue = readCode(secondOrder);
      return firstValue;
    }
    bitOffset += bitCount;
    secondValue = decodeValue(secondBits, secondZeroCount, secondOrder);
    return decodeValue(bits, firstZeroCount, firstOrder);
  }

  long getSecondValue() {
    return secondValue;
  }

  /** Reads a code whose value must be below {@code limit}. */
  int readCodeBelow(int order, int limit) {
    long value = readCode(order);
    if (value >= limit) {
      throw createException("a value below " + limit);
    }
    return (int) value;
  }

  private static long decodeValue(long bits, int zeroCount, int order) {
    long leadingBit = 1L << (zeroCount + order);
    return ((bits >>> (zeroCount + 1)) & (leadingBit - 1)) + leadingBit - (1L << order);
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
