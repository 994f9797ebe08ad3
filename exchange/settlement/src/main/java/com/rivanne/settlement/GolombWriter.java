package com.rivanne.settlement;

import com.rivanne.codec.LittleEndian;
import java.util.Arrays;

/**
 * Writes non-negative longs as exponential Golomb codes, lowest bit first. A code of order k takes
 * k + 1 bits for a value below 2^k, and two more for each doubling. {@link GolombReader} reads
 * them.
 */
final class GolombWriter {
  /** A longer code is replaced by this many zeros and the value's 64 bits. */
  static final int MAX_CODE_BITS = 56;

  private byte[] bytes = new byte[Long.BYTES];
  private int byteCount;
  private long pendingBits;
  private int pendingBitCount;

  /** Writes the {@code bitCount} bits of {@code bits}, at most {@link #MAX_CODE_BITS}. */
  void writeBits(long bits, int bitCount) {
    pendingBits |= bits << pendingBitCount;
    pendingBitCount += bitCount;
    if (byteCount > bytes.length - Long.BYTES) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    LittleEndian.putLong(bytes, byteCount, pendingBits);
    byteCount += pendingBitCount >>> 3;
    pendingBits >>>= pendingBitCount & -Byte.SIZE;
    pendingBitCount &= Byte.SIZE - 1;
  }

  void writeCode(long value, int order) {
    int bitCount = countCodeBits(value, order);
    if (bitCount <= MAX_CODE_BITS) {
      writeBits(encodeValue(value, order), bitCount);
    } else {
      writeEscape(value);
    }
  }

  /** Writes the same bits as two calls of {@link #writeCode}, usually with one store. */
  void writePair(long first, int firstOrder, long second, int secondOrder) {
    int firstBitCount = countCodeBits(first, firstOrder);
    int bitCount = firstBitCount + countCodeBits(second, secondOrder);
    if (bitCount <= MAX_CODE_BITS) {
      writeBits(
          encodeValue(first, firstOrder) | (encodeValue(second, secondOrder) << firstBitCount),
          bitCount);
    } else {
      writeCode(first, firstOrder);
      writeCode(second, secondOrder);
    }
  }

  /** Returns the bits, padded so that a reader can load a long at each, and starts again. */
  byte[] drainBytes() {
    byte[] written = new byte[byteCount + Long.BYTES];
    System.arraycopy(bytes, 0, written, 0, byteCount);
    written[byteCount] = (byte) pendingBits;
    byteCount = 0;
    pendingBits = 0;
    pendingBitCount = 0;
    return written;
  }

  private static int countSuffixBits(long value, int order) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(value + (1L << order));
  }

  private static int countCodeBits(long value, int order) {
    return 2 * countSuffixBits(value, order) + 1 - order;
  }

  private static long encodeValue(long value, int order) {
    int suffixBitCount = countSuffixBits(value, order);
    long suffix = value + (1L << order) - (1L << suffixBitCount);
    return (2 * suffix + 1) << (suffixBitCount - order);
  }

  private void writeEscape(long value) {
    writeBits(0, MAX_CODE_BITS);
    writeBits(Integer.toUnsignedLong((int) value), Integer.SIZE);
    writeBits(value >>> Integer.SIZE, Integer.SIZE);
  }
}
