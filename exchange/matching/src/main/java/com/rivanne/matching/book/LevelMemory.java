package com.rivanne.matching.book;

import java.util.ArrayList;
import java.util.List;

/**
 * Counts the heap of the price levels of a shard's books as it changes, so that an estimate reads
 * no book. Not thread-safe.
 */
final class LevelMemory {
  /** An empty book: its first windows, and the roots of its two trees. */
  static final long BOOK_BYTES = 5_600;

  // A node of a LevelTree has 1,584 bytes, and two adjacent ones hold over 32 levels.
  private static final long FAR_LEVEL_BYTES = 100;

  private final List<PriceLevels> grownBooks = new ArrayList<>();
  private long bookBytes;
  private long farLevelCount;

  long estimateHeapBytes() {
    return bookBytes + farLevelCount * FAR_LEVEL_BYTES;
  }

  void addBookBytes(long byteCount) {
    bookBytes += byteCount;
  }

  void addFarLevels(int count) {
    farLevelCount += count;
  }

  /** Returns whether any book's windows have grown. */
  boolean hasGrownBook() {
    return !grownBooks.isEmpty();
  }

  void addGrownBook(PriceLevels book) {
    grownBooks.add(book);
  }

  /** Returns the windows of each empty book to their initial size. */
  void shrinkEmptyBooks() {
    grownBooks.removeIf(PriceLevels::shrinkWindowsIfEmpty);
  }
}
