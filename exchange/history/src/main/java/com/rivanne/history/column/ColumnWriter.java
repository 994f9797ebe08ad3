package com.rivanne.history.column;

import java.util.Arrays;

/** The values of one column, which {@link ColumnPacker} packs. Not thread-safe. */
public final class ColumnWriter {
  // Holds a default block without growing. Not a power of two, so that columns differ in cache
  // sets.
  private static final int INITIAL_CAPACITY = 1096;

  long[] values = new long[INITIAL_CAPACITY];
  int count;

  public void clear() {
    count = 0;
  }

  public void addValue(long value) {
    addValueIf(value, 1);
  }

  /** Adds {@code value} if {@code condition} is 1 and not if it is 0, without a branch on it. */
  public void addValueIf(long value, int condition) {
    if (count == values.length) {
      values = Arrays.copyOf(values, 2 * count);
    }
    values[count] = value;
    count += condition;
  }

  /** Returns the array of values, which has at least {@code capacity} elements. */
  long[] ensureCapacity(int capacity) {
    if (values.length < capacity) {
      values = Arrays.copyOf(values, capacity + capacity / 2);
    }
    return values;
  }
}
