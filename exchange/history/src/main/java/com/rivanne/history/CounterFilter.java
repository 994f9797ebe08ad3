package com.rivanne.history;

/**
 * A superset of some counters of a {@link FirmIdTable}, with one bit for each. One thread may add
 * while others test, which find every counter that was added before the last handover.
 */
final class CounterFilter {
  // Has no false positives for the first 65,536 firms.
  private static final int WORD_COUNT = 1 << 11;

  private final long[] words = new long[WORD_COUNT];

  void addCounter(int counter) {
    words[getWordIndex(counter)] |= 1L << counter;
  }

  boolean mightContain(int counter) {
    return (words[getWordIndex(counter)] & (1L << counter)) != 0;
  }

  private static int getWordIndex(int counter) {
    return (counter >>> 6) & (WORD_COUNT - 1);
  }
}
