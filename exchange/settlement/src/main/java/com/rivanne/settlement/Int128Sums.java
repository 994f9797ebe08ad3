package com.rivanne.settlement;

import com.rivanne.cluster.ledger.Int128;
import java.util.Arrays;

/** Signed 128-bit sums in an array that grows to the highest index in use. */
final class Int128Sums {
  // The halves of a sum are adjacent, so an addition touches one cache line.
  private long[] halves = new long[0];

  /** Returns a bound on the indexes in use. Every sum at or above it is zero. */
  int getCapacity() {
    return halves.length / 2;
  }

  long getHigh(int index) {
    return halves[2 * index];
  }

  long getLow(int index) {
    return halves[2 * index + 1];
  }

  boolean isZero(int index) {
    return (getHigh(index) | getLow(index)) == 0;
  }

  void resetSum(int index) {
    halves[2 * index] = 0;
    halves[2 * index + 1] = 0;
  }

  void ensureCapacity(int capacity) {
    if (capacity > getCapacity()) {
      halves = Arrays.copyOf(halves, Math.max(2 * capacity, 2 * halves.length));
    }
  }

  void addValue(int index, long value) {
    addValue(index, Int128.extendSign(value), value);
  }

  void addValue(int index, long high, long low) {
    ensureCapacity(index + 1);
    halves[2 * index] = Int128.addHigh(getHigh(index), getLow(index), high, low);
    halves[2 * index + 1] += low;
  }
}
