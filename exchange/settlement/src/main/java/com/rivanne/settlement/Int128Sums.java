package com.rivanne.settlement;

import com.rivanne.cluster.ledger.Int128;
import java.util.Arrays;

/** Signed 128-bit sums in an array that grows to the highest index in use. */
final class Int128Sums {
  // A sum is its carry times 2^64, plus its signed low word. An addition rarely touches the carry.
  private long[] lows = new long[0];
  private long[] carries = new long[0];

  /** Returns a bound on the indexes in use. Every sum at or above it is zero. */
  int getCapacity() {
    return lows.length;
  }

  long getHigh(int index) {
    return carries[index] + Int128.extendSign(lows[index]);
  }

  long getLow(int index) {
    return lows[index];
  }

  boolean isZero(int index) {
    return (carries[index] | lows[index]) == 0;
  }

  void resetSum(int index) {
    lows[index] = 0;
    carries[index] = 0;
  }

  void ensureCapacity(int capacity) {
    if (capacity > lows.length) {
      lows = Arrays.copyOf(lows, Math.max(capacity, 2 * lows.length));
      carries = Arrays.copyOf(carries, lows.length);
    }
  }

  void addValue(int index, long value) {
    ensureCapacity(index + 1);
    long low = lows[index];
    long sum = low + value;
    lows[index] = sum;
    boolean overflows = ((low ^ sum) & (value ^ sum)) < 0;
    if (overflows) {
      carries[index] += Long.signum(value);
    }
  }

  void addValue(int index, long high, long low) {
    addValue(index, low);
    carries[index] += high - Int128.extendSign(low);
  }
}
