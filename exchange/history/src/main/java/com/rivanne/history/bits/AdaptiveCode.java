package com.rivanne.history.bits;

import java.math.BigInteger;

/**
 * Codes the values of one field with an exponential Golomb code whose order follows their recent
 * widths. While all values are multiples of 100, they are stored divided. The writer and the reader
 * update their instances alike. Not thread-safe.
 *
 * <p>With order {@code k}, the code of {@code v} is the sum {@code v + 2^k} without its top bit,
 * after its excess width in unary. Any other long follows an escape of {@link #ESCAPE_WIDTH} zeros.
 */
public final class AdaptiveCode {
  private static final int ESCAPE_WIDTH = 12;
  // The longest code must fit in BitReader.MAX_PEEK_WIDTH.
  private static final int MAX_ORDER = BitReader.MAX_PEEK_WIDTH - 2 * ESCAPE_WIDTH + 1;
  // A value has this weight in the mean width, as a negative power of two.
  private static final int WEIGHT_SHIFT = 3;

  // Both a cent and a round lot. It is an odd number, which has an inverse modulo 2^64, times 4.
  private static final long SCALE = 100;
  private static final int SCALE_SHIFT = Long.numberOfTrailingZeros(SCALE);
  private static final long SCALE_INVERSE =
      BigInteger.valueOf(SCALE >> SCALE_SHIFT)
          .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
          .longValue();

  private final int initialOrder;
  private final boolean scalable;
  // The order, with WEIGHT_SHIFT fractional bits.
  private int fixedPointOrder;
  private boolean scaled;

  private AdaptiveCode(int initialOrder, boolean scalable) {
    this.initialOrder = initialOrder;
    this.scalable = scalable;
    reset();
  }

  /** Creates a code for values that are never divided. */
  public static AdaptiveCode createPlain(int initialOrder) {
    return new AdaptiveCode(initialOrder, false);
  }

  /** Creates a code for prices or quantities. */
  public static AdaptiveCode createScalable(int initialOrder) {
    return new AdaptiveCode(initialOrder, true);
  }

  public void reset() {
    fixedPointOrder = initialOrder << WEIGHT_SHIFT;
    scaled = scalable;
  }

  /** Writes any long, compactly if it is small and not negative. */
  public void writeValue(BitWriter bits, long value) {
    if (!writeSymbol(bits, scaled ? divideByScale(value) : value)) {
      writeEscapedValue(bits, value);
    }
  }

  /** Writes any long, compactly if it is near zero. */
  public void writeSignedValue(BitWriter bits, long value) {
    if (!writeSymbol(bits, encodeZigzag(scaled ? divideByScale(value) : value))) {
      writeEscapedValue(bits, value);
    }
  }

  public long readValue(BitReader bits) {
    long word = bits.peekBits();
    if (Long.numberOfTrailingZeros(word) >= ESCAPE_WIDTH) {
      return readEscapedValue(bits);
    }
    long quotient = readSymbol(bits, word);
    return scaled ? quotient * SCALE : quotient;
  }

  public long readSignedValue(BitReader bits) {
    long word = bits.peekBits();
    if (Long.numberOfTrailingZeros(word) >= ESCAPE_WIDTH) {
      return readEscapedValue(bits);
    }
    long quotient = decodeZigzag(readSymbol(bits, word));
    return scaled ? quotient * SCALE : quotient;
  }

  static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> (Long.SIZE - 1));
  }

  static long decodeZigzag(long code) {
    return (code >>> 1) ^ -(code & 1);
  }

  /** Returns false, and writes nothing, if {@code symbol} needs the escape. */
  private boolean writeSymbol(BitWriter bits, long symbol) {
    int order = fixedPointOrder >>> WEIGHT_SHIFT;
    long sum = symbol + (1L << order);
    if ((sum | symbol) >>> (order + ESCAPE_WIDTH) != 0) {
      return false;
    }
    int width = Long.SIZE - 1 - Long.numberOfLeadingZeros(sum);
    int excess = width - order;
    bits.writeBits((((sum ^ (1L << width)) << 1) | 1) << excess, excess + 1 + width);
    adaptOrder(symbol);
    return true;
  }

  private long readSymbol(BitReader bits, long word) {
    int order = fixedPointOrder >>> WEIGHT_SHIFT;
    int excess = Long.numberOfTrailingZeros(word);
    int width = order + excess;
    long topBit = 1L << width;
    long symbol = ((word >>> (excess + 1)) & (topBit - 1)) + topBit - (1L << order);
    bits.skipBits(excess + 1 + width);
    adaptOrder(symbol);
    return symbol;
  }

  private void writeEscapedValue(BitWriter bits, long value) {
    bits.writeBits(0, ESCAPE_WIDTH);
    bits.writeLong(encodeZigzag(value));
    adaptToEscapedValue(value);
  }

  private long readEscapedValue(BitReader bits) {
    bits.skipBits(ESCAPE_WIDTH);
    long value = decodeZigzag(bits.readLong());
    adaptToEscapedValue(value);
    return value;
  }

  private void adaptToEscapedValue(long value) {
    scaled &= value % SCALE == 0;
    adaptOrder(Math.abs(scaled ? value / SCALE : value));
  }

  private void adaptOrder(long symbol) {
    int width = Math.min(Long.SIZE - Long.numberOfLeadingZeros(symbol), MAX_ORDER);
    fixedPointOrder += width - (fixedPointOrder >>> WEIGHT_SHIFT);
  }

  /** Returns the quotient of a multiple, and for any other value a number of at least 57 bits. */
  private static long divideByScale(long value) {
    long product = value * SCALE_INVERSE;
    return (product >> SCALE_SHIFT) ^ (product << (Long.SIZE - SCALE_SHIFT));
  }
}
