package com.rivanne.settlement;

import java.util.Arrays;

/** A reusable list of (key, value) pairs with a stable, linear-time sort by non-negative key. */
final class RadixSorter {
  private static final int DIGIT_BITS = 8;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  private final int[] digitOffsets = new int[DIGIT_MASK + 1];
  private long[] pairs = new long[0];
  private long[] scratchPairs = new long[0];
  private int pairCount;
  private int keyBitsInUse;

  /** Empties the list and makes room for {@code capacity} pairs. */
  void resetPairs(int capacity) {
    if (capacity > pairs.length) {
      pairs = new long[capacity + capacity / 4];
      scratchPairs = new long[pairs.length];
    }
    pairCount = 0;
    keyBitsInUse = 0;
  }

  void addPair(int key, int value) {
    pairs[pairCount++] = ((long) key << Integer.SIZE) | Integer.toUnsignedLong(value);
    keyBitsInUse |= key;
  }

  int getPairCount() {
    return pairCount;
  }

  int getKey(int index) {
    return (int) (pairs[index] >>> Integer.SIZE);
  }

  int getValue(int index) {
    return (int) pairs[index];
  }

  void sortByKey() {
    int keyBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(keyBitsInUse);
    for (int shift = 0; shift < keyBitCount; shift += DIGIT_BITS) {
      sortByDigit(Integer.SIZE + shift);
    }
  }

  private void sortByDigit(int shift) {
    long[] source = pairs;
    long[] target = scratchPairs;
    Arrays.fill(digitOffsets, 0);
    for (int index = 0; index < pairCount; index++) {
      digitOffsets[(int) (source[index] >>> shift) & DIGIT_MASK]++;
    }
    int offset = 0;
    for (int digit = 0; digit <= DIGIT_MASK; digit++) {
      int digitCount = digitOffsets[digit];
      digitOffsets[digit] = offset;
      offset += digitCount;
    }
    for (int index = 0; index < pairCount; index++) {
      long pair = source[index];
      target[digitOffsets[(int) (pair >>> shift) & DIGIT_MASK]++] = pair;
    }
    pairs = target;
    scratchPairs = source;
  }
}
