package com.rivanne.cluster.ledger;

/** Arithmetic on signed 128-bit integers that are held as a high and a low {@code long}. */
public final class Int128 {
  private Int128() {}

  /** Returns the high half of a sum, whose low half is {@code leftLow + rightLow}. */
  public static long addHigh(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    long sumLow = leftLow + rightLow;
    long carry = ((leftLow & rightLow) | ((leftLow | rightLow) & ~sumLow)) >>> 63;
    return leftHigh + rightHigh + carry;
  }

  /** Returns the high half of {@code value} widened to 128 bits. */
  public static long extendSign(long value) {
    return value >> 63;
  }
}
