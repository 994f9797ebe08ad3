package com.rivanne.matching.auction;

import com.rivanne.cluster.history.Bust;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.BustTable;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.Prices;

/**
 * What busts leave of the trades that can give one instrument its closing price. Trades do not
 * update it. Owned by the shard's event loop.
 */
final class UnbustedTrades {
  private long auctionStartFillCount;
  // The fills of the latest closing auction, and how many of them are not busted.
  private long closingStartFillCount;
  private long closingEndFillCount;
  private long unbustedClosingCount;
  // The book's fill count at the latest bust, and the day's last unbusted price at that time.
  private long bustFillCount;
  private long lastPrice;

  void onAuctionStart(OrderBook book) {
    auctionStartFillCount = book.getFillCount();
  }

  void onClosingAuctionEnd(OrderBook book) {
    closingStartFillCount = auctionStartFillCount;
    closingEndFillCount = book.getFillCount();
    unbustedClosingCount = closingEndFillCount - closingStartFillCount;
  }

  /** {@code busts} has the bust of the fill with {@code fillSequence} already. */
  void onBust(int instrumentId, OrderBook book, long fillSequence, BustTable busts) {
    if (fillSequence > closingStartFillCount && fillSequence <= closingEndFillCount) {
      unbustedClosingCount--;
    }
    bustFillCount = book.getFillCount();
    lastPrice = book.getLastPrice();
    for (long sequence = bustFillCount; lastPrice != Prices.NONE; sequence--) {
      Bust bust = busts.findBust(instrumentId, sequence);
      if (bust == null) {
        return;
      }
      lastPrice = bust.fill().previousPrice();
    }
  }

  /** Sets the result of {@link #getLastPrice} until the next fill or bust. */
  void setLastPrice(OrderBook book, long price) {
    bustFillCount = book.getFillCount();
    lastPrice = price;
  }

  boolean hasClosingAuctionFill() {
    return unbustedClosingCount > 0;
  }

  /** Returns {@link Prices#NONE} if every trade of the day is busted. The day must have a trade. */
  long getLastPrice(OrderBook book) {
    return book.getFillCount() == bustFillCount ? lastPrice : book.getLastPrice();
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(auctionStartFillCount);
    writer.writeVarLong(closingStartFillCount);
    writer.writeVarLong(closingEndFillCount);
    writer.writeVarLong(unbustedClosingCount);
    writer.writeVarLong(bustFillCount);
    writer.writeVarLong(lastPrice);
  }

  void restoreState(ByteReader reader) {
    auctionStartFillCount = reader.readVarLong();
    closingStartFillCount = reader.readVarLong();
    closingEndFillCount = reader.readVarLong();
    unbustedClosingCount = reader.readVarLong();
    bustFillCount = reader.readVarLong();
    lastPrice = reader.readVarLong();
  }
}
