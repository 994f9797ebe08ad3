package com.rivanne.matching;

import com.rivanne.matching.book.BookObserver;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import org.jspecify.annotations.Nullable;

/** The trading state of one instrument. Owned by the shard's event loop. */
final class Market {
  private final long tickSize;
  private final OrderBook book;
  private long fillCount;
  private long lastPrice = Prices.NONE;
  private @Nullable BandGuard band;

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

  long getLastPrice() {
    return lastPrice;
  }

  void setLastPrice(long value) {
    lastPrice = value;
  }

  @Nullable BandGuard getBand() {
    return band;
  }

  void setBand(@Nullable BandGuard value) {
    band = value;
  }

  /** Publishes a new fill, and returns its sequence, from 1. */
  long recordFill(Side aggressorSide, long price, long quantity) {
    fillCount++;
    lastPrice = price;
    BookObserver observer = book.getObserver();
    if (observer != null) {
      observer.onTrade(fillCount, aggressorSide, price, quantity);
    }
    return fillCount;
  }
}
