package com.rivanne.matching;

import com.rivanne.matching.book.OrderBook;

/** The trading state of one instrument. Owned by the shard's event loop. */
final class Market {
  private final long tickSize;
  private final OrderBook book;
  private long fillCount;

  Market(long tickSize, OrderBook book) {
    this.tickSize = tickSize;
    this.book = book;
  }

  long getTickSize() {
    return tickSize;
  }

  OrderBook getBook() {
    return book;
  }

  long getFillCount() {
    return fillCount;
  }

  void setFillCount(long value) {
    fillCount = value;
  }

  /** Returns the sequence of a new fill, from 1. */
  long assignFillSequence() {
    return ++fillCount;
  }
}
