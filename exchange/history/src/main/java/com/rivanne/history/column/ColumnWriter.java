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

  public void addValue(long value) {
    if (count == values.length) {
      growArray(count + 1);
    }
    values[count++] = value;
  }

  /** Declares that the caller has stored the values in the array of {@link #ensureCapacity}. */
  public void setCount(int valueCount) {
    count = valueCount;
  }

  /** Returns the array of values, which has at least {@code capacity} elements. */
  public long[] ensureCapacity(int capacity) {
    if (values.length < capacity) {
      growArray(capacity);
    }
    return values;
  }

  private void growArray(int capacity) {
    values = Arrays.copyOf(values, 2 * capacity);
  }
}
