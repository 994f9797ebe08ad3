package com.rivanne.load.traffic;

/**
 * Conditions as the numbers 0 and 1. A random flow makes most conditions unpredictable, and
 * arithmetic on them is cheaper than a mispredicted branch.
 */
final class Flags {
  private Flags() {}

  static int testNonZero(long value) {
    return (int) ((value | -value) >>> (Long.SIZE - 1));
  }

  /** The difference of {@code left} and {@code right} must not overflow. */
  static int testGreater(long left, long right) {
    return (int) ((right - left) >>> (Long.SIZE - 1));
  }

  static long selectValue(int flag, long valueIfSet, long valueIfClear) {
    return valueIfClear ^ ((valueIfSet ^ valueIfClear) & -(long) flag);
  }
}
