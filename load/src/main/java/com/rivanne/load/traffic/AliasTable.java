package com.rivanne.load.traffic;

import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import org.agrona.collections.IntArrayList;

/** Draws an index in proportion to its weight in constant time, by Vose's alias method. */
final class AliasTable {
  private static final double THRESHOLD_SCALE = 0x1p31;

  // High half: the 31-bit threshold below which an index is kept. Low half: its alias.
  private final long[] entries;

  /** If all {@code weights} are zero, all indexes are equally likely. */
  AliasTable(double[] weights) {
    double scale = weights.length / Arrays.stream(weights).sum();
    double[] scaled = Arrays.stream(weights).map(weight -> weight * scale).toArray();
    IntArrayList underfull = new IntArrayList();
    IntArrayList overfull = new IntArrayList();
    entries = new long[weights.length];
    for (int index = 0; index < weights.length; index++) {
      entries[index] = index;
      (scaled[index] < 1 ? underfull : overfull).pushInt(index);
    }
    while (!underfull.isEmpty() && !overfull.isEmpty()) {
      int index = underfull.popInt();
      int alias = overfull.popInt();
      entries[index] = ((long) (scaled[index] * THRESHOLD_SCALE) << Integer.SIZE) | alias;
      scaled[alias] -= 1 - scaled[index];
      (scaled[alias] < 1 ? underfull : overfull).pushInt(alias);
    }
  }

  /** Creates a table of the ordinals of {@code constants}; an absent weight is zero. */
  static <E> AliasTable createForEnum(E[] constants, Map<E, Double> weights) {
    return new AliasTable(
        Arrays.stream(constants).mapToDouble(key -> weights.getOrDefault(key, 0.0)).toArray());
  }

  int drawIndex(SplittableRandom random) {
    long bits = random.nextLong();
    int index = (int) (((bits >>> Integer.SIZE) * entries.length) >>> Integer.SIZE);
    long entry = entries[index];
    // A branch here would be unpredictable, and would wait for the load of the entry.
    int keepMask = (int) (((bits & Integer.MAX_VALUE) - (entry >>> Integer.SIZE)) >> Integer.SIZE);
    return (index & keepMask) | ((int) entry & ~keepMask);
  }
}
