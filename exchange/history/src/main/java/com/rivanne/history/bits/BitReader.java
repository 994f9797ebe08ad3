package com.rivanne.history.bits;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;

/** Reads the output of a {@link BitWriter} in place. Not thread-safe. */
public final class BitReader {
  /** The bits that one word holds from any bit of its first byte. */
  static final int MAX_PEEK_WIDTH = Long.SIZE - Byte.SIZE + 1;

  static final int LONG_WIDTH_BITS = 7;

  private final byte[] bytes;
  private final long endPosition;
  private long position;

  /** Consumes the bytes of {@code bitCount} bits, after which {@code source} must have 8 more. */
  public BitReader(ByteReader source, int bitCount) {
    bytes = source.getArray();
    position = (long) source.skipBytes(Math.ceilDiv(bitCount, Byte.SIZE)) * Byte.SIZE;
    endPosition = position + bitCount;
    if (source.getRemaining() < Long.BYTES) {
      throw new MalformedDataException("only " + source.getRemaining() + " bytes follow the bits");
    }
  }

  public boolean hasRemaining() {
    return position < endPosition;
  }

  /** Reads up to {@link #MAX_PEEK_WIDTH} bits. */
  public long readBits(int width) {
    long value = peekBits() & ((1L << width) - 1);
    position += width;
    return value;
  }

  /** Reads up to 64 bits. */
  long readWideBits(int width) {
    int lowWidth = width >>> 1;
    return readBits(lowWidth) | (readBits(width - lowWidth) << lowWidth);
  }

  /** Reads the output of {@link BitWriter#writeLong}. */
  public long readLong() {
    return readWideBits((int) readBits(LONG_WIDTH_BITS));
  }

  /** Returns a word whose lowest {@link #MAX_PEEK_WIDTH} bits are the next ones. */
  long peekBits() {
    return LittleEndian.getLong(bytes, (int) (position >>> 3)) >>> (position & 7);
  }

  void skipBits(int width) {
    position += width;
  }
}
