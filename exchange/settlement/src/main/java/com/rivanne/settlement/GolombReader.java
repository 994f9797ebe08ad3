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
    int bitCount = countCodeBits(bits, order);
    if (bitCount > GolombWriter.MAX_CODE_BITS) {
      return readEscape();
    }
    bitOffset += bitCount;
    return decodeValue(bits, order);
  }

  /**
   * Reads two codes. Returns the first, and keeps the second for {@link #getSecondValue}. Each code
   * must wait for the length of the one before, so one load for both is faster.
   */
  long readPair(int firstOrder, int secondOrder) {
    long bits = peekBits();
    int firstBitCount = countCodeBits(bits, firstOrder);
    long secondBits = bits >>> firstBitCount;
    int bitCount = firstBitCount + countCodeBits(secondBits, secondOrder);
    if (bitCount > GolombWriter.MAX_CODE_BITS) {
      long firstValue = readCode(firstOrder);
      secondValue = readCode(secondOrder);
      return firstValue;
    }
    bitOffset += bitCount;
    secondValue = decodeValue(secondBits, secondOrder);
    return decodeValue(bits, firstOrder);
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

  int getBitOffset() {
    return bitOffset;
  }

  void setBitOffset(int value) {
    bitOffset = value;
  }

  static boolean canPeekBits(byte[] bytes, int bitOffset) {
    return bitOffset >>> 3 <= bytes.length - Long.BYTES;
  }

  /** Returns at least the 57 bits from {@code bitOffset} on. */
  static long peekBits(byte[] bytes, int bitOffset) {
    return LittleEndian.getLong(bytes, bitOffset >>> 3) >>> (bitOffset & (Byte.SIZE - 1));
  }

  /** Returns the length of the code that starts {@code bits}, which is too high for an escape. */
  static int countCodeBits(long bits, int order) {
    return 2 * Long.numberOfTrailingZeros(bits) + 1 + order;
  }

  static long decodeValue(long bits, int order) {
    int zeroCount = Long.numberOfTrailingZeros(bits);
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

  private long peekBits() {
    if (!canPeekBits(bytes, bitOffset)) {
      throw createException("more bits");
    }
    return peekBits(bytes, bitOffset);
  }

  private MalformedDataException createException(String expected) {
    return new MalformedDataException("expected " + expected + " at bit " + bitOffset);
  }
}
