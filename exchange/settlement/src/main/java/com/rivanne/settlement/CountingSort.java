package com.rivanne.settlement;

/** The step between counting keys and distributing their elements. */
final class CountingSort {
  private CountingSort() {}

  /** Replaces each count by the sum of those before it, and returns the total. */
  static int convertCountsToStartIndexes(int[] counts) {
    int total = 0;
    for (int index = 0; index < counts.length; index++) {
      int count = counts[index];
      counts[index] = total;
      total += count;
    }
    return total;
  }
}
