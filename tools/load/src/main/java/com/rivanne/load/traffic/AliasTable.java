package com.rivanne.load.traffic;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;

/** Draws a value in proportion to its weight with one memory access, by Vose's alias method. */
final class AliasTable {
  private static final int VALUE_BITS = 23;
  private static final int VALUE_MASK = (1 << VALUE_BITS) - 1;
  private static final int THRESHOLD_SHIFT = 2 * VALUE_BITS;
  private static final int THRESHOLD_SCALE = 1 << (Long.SIZE - THRESHOLD_SHIFT);

  // From the top: the threshold below which the entry's own value is drawn, that value, its alias.
  private final long[] entries;

  /** Creates a table whose values are the indexes of {@code weights}. */
  AliasTable(double[] weights) {
    this(IntStream.range(0, weights.length).toArray(), weights);
  }

  /** {@code values} have 23 bits. If all {@code weights} are zero, all are equally likely. */
  AliasTable(int[] values, double[] weights) {
    double scale = weights.length / Arrays.stream(weights).sum();
    double[] scaled = Arrays.stream(weights).map(weight -> weight * scale).toArray();
    IntArrayList underfull = new IntArrayList();
    IntArrayList overfull = new IntArrayList();
    entries = new long[weights.length];
    for (int index = 0; index < weights.length; index++) {
      entries[index] = values[index];
      (scaled[index] < 1 ? underfull : overfull).pushInt(index);
    }
    while (!underfull.isEmpty() && !overfull.isEmpty()) {
      int index = underfull.popInt();
      int alias = overfull.popInt();
      long threshold = (long) (scaled[index] * THRESHOLD_SCALE);
      entries[index] =
          (threshold << THRESHOLD_SHIFT) | ((long) values[index] << VALUE_BITS) | values[alias];
      scaled[alias] -= 1 - scaled[index];
      (scaled[alias] < 1 ? underfull : overfull).pushInt(alias);
    }
  }

  int drawValue(SplittableRandom random) {
    long bits = random.nextLong();
    int index = (int) (((bits >>> Integer.SIZE) * entries.length) >>> Integer.SIZE);
    long entry = entries[index];
    // A branch here would be unpredictable, and would wait for the load of the entry.
    long belowMask = ((bits & (THRESHOLD_SCALE - 1)) - (entry >>> THRESHOLD_SHIFT)) >> 63;
    return (int) (entry >>> (belowMask & VALUE_BITS)) & VALUE_MASK;
  }
}
