package com.rivanne.history;

/** Loads memory ahead of appends. A store that misses the CPU cache stalls the stores after it. */
final class CacheLines {
  private static final int WORDS_PER_LINE = 8;

  private CacheLines() {}

  /** Reads up to {@code count} words from {@code offset}, and returns an arbitrary value. */
  static long preloadWords(long[] words, int offset, int count) {
    int endOffset = Math.min(words.length, offset + count + WORDS_PER_LINE);
    long sum = 0;
    for (int next = offset + WORDS_PER_LINE; next < endOffset; next += WORDS_PER_LINE) {
      sum += words[next];
    }
    return sum;
  }
}
