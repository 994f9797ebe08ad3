package com.rivanne.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.function.LongUnaryOperator;

/**
 * Converts between a value and the little-endian word that holds its varint. Nothing here branches
 * on the length, which the CPU cannot predict for firms, quantities and IDs.
 */
public final class Varints {
  /** The value bits in the first eight bytes of a varint. */
  static final int WORD_VALUE_BITS = 56;

  static final long CONTINUATION_FLAGS = 0x8080_8080_8080_8080L;

  // Long.expand and Long.compress are single instructions on x86, and slow on most other CPUs.
  // They exist from Java 19, and this module also runs on Java 17.
  private static final boolean HAS_BIT_INSTRUCTIONS =
      Runtime.version().feature() >= 19 && System.getProperty("os.arch").matches("amd64|x86_64");
  private static final LongUnaryOperator SPREADER =
      HAS_BIT_INSTRUCTIONS ? bindToValueBits("expand") : Varints::spreadByShifts;
  private static final LongUnaryOperator GATHERER =
      HAS_BIT_INSTRUCTIONS ? bindToValueBits("compress") : Varints::gatherByShifts;

  private Varints() {}

  public static int getByteCount(long value) {
    // The multiplication and shift divide by 7, exactly for dividends up to 70.
    return ((Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) * 37) >>> 8;
  }

  /** Returns the varint of a {@code value} whose {@code byteCount} is at most 8. */
  public static long encodeWord(long value, int byteCount) {
    return spreadBits(value)
        | (CONTINUATION_FLAGS >>> Byte.SIZE >>> (Long.SIZE - byteCount * Byte.SIZE));
  }

  /** Moves each 7-bit group of the low 56 bits of {@code value} into a byte of its own. */
  static long spreadBits(long value) {
    return SPREADER.applyAsLong(value);
  }

  /** The inverse of {@link #spreadBits}. Ignores the continuation flags. */
  static long gatherBits(long word) {
    return GATHERER.applyAsLong(word);
  }

  static long spreadByShifts(long value) {
    long bits = (value & 0x0FFF_FFFFL) | ((value & 0x00FF_FFFF_F000_0000L) << 4);
    bits += 3 * (bits & 0x0FFF_C000_0FFF_C000L);
    return bits + (bits & 0x3F80_3F80_3F80_3F80L);
  }

  static long gatherByShifts(long word) {
    long bits = (word & 0x007F_007F_007F_007FL) | ((word >>> 1) & 0x3F80_3F80_3F80_3F80L);
    bits = (bits & 0x0000_3FFF_0000_3FFFL) | ((bits >>> 2) & 0x0FFF_C000_0FFF_C000L);
    return (bits & 0x0FFF_FFFFL) | (bits >>> 32 << 28);
  }

  /**
   * Returns the {@link Long} method {@code methodName}, with the value bits of a word as its mask.
   */
  private static LongUnaryOperator bindToValueBits(String methodName) {
    try {
      MethodType type = MethodType.methodType(long.class, long.class, long.class);
      MethodHandle method = MethodHandles.publicLookup().findStatic(Long.class, methodName, type);
      return MethodHandleProxies.asInterfaceInstance(
          LongUnaryOperator.class, MethodHandles.insertArguments(method, 1, ~CONTINUATION_FLAGS));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Long." + methodName + " is missing", e);
    }
  }
}
