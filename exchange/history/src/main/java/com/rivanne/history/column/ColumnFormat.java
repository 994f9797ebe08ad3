package com.rivanne.history.column;

import java.math.BigInteger;

/**
 * The constants of a packed column, which is a patched frame of reference:
 *
 * <pre>
 * column = 0
 *        | count:varint minimum:signed-varint widthAndScale:u8 lowBits patchGaps [patchHighBits]
 * </pre>
 *
 * <p>Each value is stored as its difference from the minimum, divided by {@link #SCALE} if all
 * differences are multiples of it. {@code lowBits} has the lowest {@code width} bits of each. The
 * differences that need more are listed in two nested columns: the distance from the previous such
 * index, and the remaining bits. The second is absent if the first is empty.
 */
final class ColumnFormat {
  /** Both a cent and a round lot. */
  static final long SCALE = 100;

  // SCALE is an odd number times a power of two. The odd number has an inverse modulo 2^64.
  static final int SCALE_SHIFT = Long.numberOfTrailingZeros(SCALE);
  static final long SCALE_INVERSE =
      BigInteger.valueOf(SCALE >> SCALE_SHIFT)
          .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
          .longValue();

  static final int SCALED_FLAG = 0x80;

  /** The widest value that one word holds at any bit offset. Wider ones take 64 bits. */
  static final int MAX_UNALIGNED_WIDTH = Long.SIZE - Byte.SIZE;

  /** The levels of patch columns under a column. */
  static final int MAX_PATCH_DEPTH = 2;

  private ColumnFormat() {}

  static long getMask(int width) {
    return width == Long.SIZE ? -1 : (1L << width) - 1;
  }

  static int getByteCount(int valueCount, int width) {
    return Math.toIntExact(Math.ceilDiv((long) valueCount * width, Byte.SIZE));
  }
}
