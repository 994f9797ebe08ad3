package com.rivanne.matching.book;

import com.rivanne.protocol.Side;
import org.agrona.collections.LongArrayList;

/**
 * Takes the best levels out of one book for the checks of a request, which then read the book as if
 * those orders were cancelled. No order changes, and nothing is published. Not thread-safe.
 */
public final class DetachedLevels {
  // The rank, quantity and queue of each level, best first.
  private final LongArrayList words = new LongArrayList();

  public boolean isEmpty() {
    return words.isEmpty();
  }

  /** {@code side} must have a level. The book must not change until {@link #restoreLevels}. */
  public void detachBestLevel(OrderBook book, Side side) {
    int sideCode = side.getCode();
    int level = book.getBestLevel(sideCode);
    words.addLong(book.getBestRank(sideCode));
    words.addLong(book.takeQuantity(level, Long.MAX_VALUE));
    words.addLong(book.getQueue(level));
    book.removeBestLevel(sideCode, level);
  }

  public void restoreLevels(OrderBook book) {
    while (!words.isEmpty()) {
      long queue = words.popLong();
      long quantity = words.popLong();
      long rank = words.popLong();
      int sideCode = OrderBook.getSideCode(rank);
      book.setQueue(sideCode, book.addQuantity(sideCode, rank, quantity), queue);
    }
  }
}
