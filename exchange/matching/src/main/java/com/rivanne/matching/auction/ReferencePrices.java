package com.rivanne.matching.auction;

import com.rivanne.cluster.control.ClosingPriceCodec;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.matching.book.BookObserver;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.ClosingPriceSource;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The volatility ranges of one instrument, and its reference, opening and closing prices, each on a
 * tick or {@link Prices#NONE}. Trades do not update it: the book's fill count shows whether its
 * last price is more recent. Owned by the shard's event loop.
 */
public final class ReferencePrices {
  private final OrderBook book;
  private final UnbustedTrades unbusted = new UnbustedTrades();
  private @Nullable VolatilityRanges ranges;
  // The latest auction price, close or operator's value, and the book's fill count at that time.
  private long staticPrice = Prices.NONE;
  private long staticFillCount;
  private long openingPrice = Prices.NONE;
  private long closingAuctionPrice = Prices.NONE;
  private long previousClosePrice = Prices.NONE;
  private long dayStartFillCount;
  private @Nullable ClosingPrice publishedClose;

  ReferencePrices(OrderBook book) {
    this.book = book;
  }

  /** Returns the latest of the last trade, the previous close and the operator's value. */
  public long getReferencePrice() {
    return book.getFillCount() > staticFillCount ? book.getLastPrice() : staticPrice;
  }

  UnbustedTrades getUnbustedTrades() {
    return unbusted;
  }

  long getStaticPrice() {
    return staticPrice;
  }

  public long getOpeningPrice() {
    return openingPrice;
  }

  /** Returns the price of the instrument's latest close, which may be of an earlier day. */
  public @Nullable ClosingPrice getClosingPrice() {
    return publishedClose;
  }

  /** Sets both references to the valid price nearest to {@code price}, unless that is absent. */
  public void setReferences(long price) {
    if (price != Prices.NONE) {
      staticPrice = scalePrice(price, 1, 1);
      staticFillCount = book.getFillCount();
      copyRangesToBook();
    }
  }

  public boolean hasTradedToday() {
    return book.getFillCount() > dayStartFillCount;
  }

  /** Returns the valid price nearest to a fraction of {@code price}, with halves rounded up. */
  public long scalePrice(long price, int numerator, int denominator) {
    return scalePrice(price, numerator, denominator, book.getTickSize());
  }

  static long scalePrice(long price, int numerator, int denominator, long tickSize) {
    if (price == Prices.NONE) {
      return Prices.NONE;
    }
    long divisor = tickSize * denominator;
    long tickCount = (2 * price * numerator + divisor) / (2 * divisor);
    return Math.clamp(tickCount, 1, Limits.MAX_PRICE / tickSize) * tickSize;
  }

  /**
   * Applies {@link #scalePrice} to every price that later trading starts from. Call before the
   * day's first trade. The published closing price stays, as the record of its own day.
   */
  public void scaleReferences(int numerator, int denominator) {
    book.setLastPrice(scalePrice(book.getLastPrice(), numerator, denominator));
    staticPrice = scalePrice(staticPrice, numerator, denominator);
    previousClosePrice = scalePrice(previousClosePrice, numerator, denominator);
    copyRangesToBook();
  }

  @Nullable VolatilityRanges getRanges() {
    return ranges;
  }

  void setRanges(@Nullable VolatilityRanges value) {
    ranges = value;
    copyRangesToBook();
  }

  void applyAuctionPrice(AuctionType type, long price) {
    setReferences(price);
    if (type == AuctionType.CLOSING) {
      closingAuctionPrice = price;
      unbusted.onClosingAuctionEnd(book);
    } else if (type == AuctionType.OPENING && openingPrice == Prices.NONE) {
      setOpeningPrice(price);
    }
  }

  void publishClosingPrice() {
    ClosingPrice close = computeClosingPrice();
    if (!Objects.equals(close, publishedClose)) {
      publishedClose = close;
      BookObserver observer = book.getObserver();
      if (observer != null) {
        observer.onClosingPrice(book.getLevelChangeCount(), close);
      }
    }
  }

  /** Returns the day's final closing price, which becomes the reference, or null if it has none. */
  @Nullable ClosingPrice closeDay() {
    publishClosingPrice();
    if (publishedClose != null) {
      previousClosePrice = publishedClose.price();
      setReferences(previousClosePrice);
    }
    if (openingPrice != Prices.NONE) {
      setOpeningPrice(Prices.NONE);
    }
    closingAuctionPrice = Prices.NONE;
    dayStartFillCount = book.getFillCount();
    return publishedClose;
  }

  /**
   * Sets the book's fill count at the start of the open day, and that day's last unbusted price.
   */
  void restoreDayStart(long fillCount, long lastUnbustedPrice) {
    dayStartFillCount = fillCount;
    unbusted.setLastPrice(book, lastUnbustedPrice);
  }

  /** Sets the prices that are absent. Either argument may be {@link Prices#NONE}. */
  void restoreMissingPrices(long previousClose, long lastPrice) {
    if (book.getLastPrice() == Prices.NONE) {
      book.setLastPrice(lastPrice);
    }
    if (previousClosePrice == Prices.NONE) {
      previousClosePrice = previousClose;
    }
    if (staticPrice == Prices.NONE && previousClose != Prices.NONE) {
      staticPrice = previousClose;
      staticFillCount = dayStartFillCount;
    }
    copyRangesToBook();
  }

  /** Has no effect if a later close has been published since {@code earlier}. */
  void replaceClosingPrice(@Nullable ClosingPrice earlier, @Nullable ClosingPrice corrected) {
    if (Objects.equals(publishedClose, earlier)) {
      publishedClose = corrected;
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(staticPrice);
    writer.writeVarLong(staticFillCount);
    writer.writeVarLong(openingPrice);
    writer.writeVarLong(closingAuctionPrice);
    writer.writeVarLong(previousClosePrice);
    writer.writeVarLong(dayStartFillCount);
    ClosingPriceCodec.writeNullable(writer, publishedClose);
    VolatilityRanges.writeNullable(writer, ranges);
    unbusted.writeTo(writer);
  }

  /** The book must have its last price already. */
  void restoreState(ByteReader reader) {
    staticPrice = reader.readVarLong();
    staticFillCount = reader.readVarLong();
    openingPrice = reader.readVarLong();
    closingAuctionPrice = reader.readVarLong();
    previousClosePrice = reader.readVarLong();
    dayStartFillCount = reader.readVarLong();
    publishedClose = ClosingPriceCodec.readNullable(reader);
    setRanges(VolatilityRanges.readNullable(reader));
    unbusted.restoreState(reader);
  }

  private void copyRangesToBook() {
    long distance =
        ranges == null || ranges.staticBasisPoints() == 0 || staticPrice == Prices.NONE
            ? Limits.MAX_PRICE
            : PriceBand.computeDistance(staticPrice, ranges.staticBasisPoints());
    book.setRanges(
        ranges == null ? 0 : ranges.dynamicBasisPoints(),
        getReferencePrice(),
        staticPrice - distance,
        staticPrice + distance);
  }

  private @Nullable ClosingPrice computeClosingPrice() {
    if (closingAuctionPrice != Prices.NONE && unbusted.hasClosingAuctionFill()) {
      return new ClosingPrice(closingAuctionPrice, ClosingPriceSource.AUCTION);
    }
    long lastPrice = unbusted.getLastPrice(book);
    if (hasTradedToday() && lastPrice != Prices.NONE) {
      return new ClosingPrice(lastPrice, ClosingPriceSource.LAST_TRADE);
    }
    return previousClosePrice == Prices.NONE
        ? null
        : new ClosingPrice(previousClosePrice, ClosingPriceSource.PREVIOUS_CLOSE);
  }

  private void setOpeningPrice(long price) {
    openingPrice = price;
    BookObserver observer = book.getObserver();
    if (observer != null) {
      observer.onOpeningPrice(book.getLevelChangeCount(), price);
    }
  }
}
