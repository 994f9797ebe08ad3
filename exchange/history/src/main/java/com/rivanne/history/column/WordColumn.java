package com.rivanne.history.column;

import com.rivanne.codec.ByteWriter;

/** Collects a bounded number of words for {@link WordPacker}. Not thread-safe. */
public final class WordColumn {
  private final long[] words;
  private int count;

  public WordColumn(int capacity) {
    words = new long[capacity + WordPacker.PADDING_COUNT];
  }

  public void addWord(long word) {
    words[count++] = word;
  }

  /** Appends the column to {@code target}, and empties it. */
  public void drainWords(WordPacker packer, ByteWriter target) {
    int wordCount = count;
    count = 0;
    packer.packWords(words, wordCount, target);
  }
}
