package com.rivanne.history.column;

import java.util.Arrays;

/** The values of one column, which {@link ColumnPacker} packs. Not thread-safe. */
public final class ColumnWriter {
  // Not a power of two, so that columns differ in cache sets.
  private static final int INITIAL_CAPACITY = 37;

  long[] values = new long[INITIAL_CAPACITY];
  int count;

  public void clear() {
    count = 0;
  }

  public int getCount() {
    return count;
  }

  public void addValue(long value) {
    // The compiler merges an unsigned comparison with the bounds check.
    if (Integer.compareUnsigned(count, values.length) >= 0) {
      growArray(count + 1);
    }
    values[count++] = value;
  }

  public void incrementLastValue() {
    values[count - 1]++;
  }

  /** Returns the array of values, which has at least {@code capacity} elements. */
  long[] ensureCapacity(int capacity) {
    if (values.length < capacity) {
      growArray(capacity);
    }
    return values;
  }

  private void growArray(int capacity) {
    values = Arrays.copyOf(values, Math.max(capacity, 2 * values.length));
  }
}
