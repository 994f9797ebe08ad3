package com.rivanne.matching.auction;

import com.rivanne.cluster.control.AuctionId;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.BustTable;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.protocol.TradingPhase;
import org.jspecify.annotations.Nullable;

/**
 * One instrument's phase, running auction, prices and volatility ranges. A halt covers the phase
 * and leaves it as it is, so a crossed book resumes in its auction. A closed market can have an
 * auction too, which takes no orders. Owned by the shard's event loop.
 */
public final class Market {
  /** The end of an auction that waits for a command. */
  static final long NO_END = Long.MAX_VALUE;

  private final int instrumentId;
  private final OrderBook book;
  private final ReferencePrices prices;
  // The shard's controls store it.
  private boolean halted;
  // Derived from the instrument changes: a split waits for the positions.
  private boolean adjusting;
  private boolean closed;
  private boolean delisted;
  // Null unless the book is collecting.
  private @Nullable AuctionType auctionType;
  private long auctionCount;
  // A time of the AuctionClock.
  private long endTime = NO_END;
  private boolean extensible;
  private NextPhase nextPhase = NextPhase.DEFAULT;
  // Not replicated. It only saves a scan of the book.
  private boolean mayHaveAuctionOnlyOrders;

  public Market(int instrumentId, OrderBook book) {
    this.instrumentId = instrumentId;
    this.book = book;
    prices = new ReferencePrices(book);
  }

  public int getInstrumentId() {
    return instrumentId;
  }

  public ReferencePrices getPrices() {
    return prices;
  }

  public TradingPhase getPhase() {
    if (delisted) {
      return TradingPhase.DELISTED;
    }
    if (halted || adjusting) {
      return TradingPhase.HALTED;
    }
    if (closed) {
      return TradingPhase.CLOSED;
    }
    return auctionType == null ? TradingPhase.TRADING : TradingPhase.AUCTION;
  }

  /** Returns the type of the running auction, which may be halted or closed, or null. */
  public @Nullable AuctionType getAuctionType() {
    return auctionType;
  }

  public void setHalted(boolean value) {
    halted = value;
    updateRestriction();
  }

  /** Halts the instrument beside any halt of the operator. Returns whether the phase changed. */
  public boolean setAdjusting(boolean value) {
    TradingPhase earlierPhase = getPhase();
    adjusting = value;
    updateRestriction();
    return getPhase() != earlierPhase;
  }

  public boolean isDelisted() {
    return delisted;
  }

  /** The book must be empty. */
  public void delist() {
    delisted = true;
    if (auctionType != null) {
      finishAuction();
    }
    updateRestriction();
  }

  /** Returns why the phase rejects a new order or a replace, or {@link Reason#NONE}. */
  public Reason checkOrder(OrderRequest request) {
    Reason reason = getPhase().getOrderRejection();
    boolean allowed =
        allowsTimeInForce(request.getTimeInForce())
            && !(auctionType != null && request.isPostOnly());
    return reason != Reason.NONE || allowed ? reason : Reason.NOT_ALLOWED_IN_PHASE;
  }

  /** Rests an order that is not a limit order for the day in the running auction. */
  public int addAuctionOnlyOrder(long orderId, OrderRequest terms, long remainingQuantity) {
    mayHaveAuctionOnlyOrders |= terms.getOrderType() == OrderType.LIMIT;
    return book.addAuctionOrder(orderId, terms, remainingQuantity);
  }

  /** Returns what the running auction would do if it ended now. */
  public AuctionIndication computeIndication() {
    return createPricer().computeOutcome().indication();
  }

  AuctionPricer createPricer() {
    return new AuctionPricer(book, prices.getReferencePrice());
  }

  /** Takes a fill, whose bust is in {@code busts}, out of the closing price. */
  public void excludeBustedFill(long fillSequence, BustTable busts) {
    prices.getUnbustedTrades().onBust(instrumentId, book, fillSequence, busts);
    if (closed && auctionType == null) {
      prices.publishClosingPrice();
    }
  }

  OrderBook getBook() {
    return book;
  }

  @Nullable VolatilityRanges getRanges() {
    return prices.getRanges();
  }

  void setClosed(boolean value) {
    closed = value;
    if (value && auctionType == null) {
      prices.publishClosingPrice();
    }
    updateRestriction();
  }

  boolean isHalted() {
    return halted;
  }

  boolean isClosed() {
    return closed;
  }

  boolean allowsTimeInForce(TimeInForce timeInForce) {
    return switch (timeInForce) {
      case DAY -> true;
      case IOC, FOK -> auctionType == null;
      case AT_OPEN -> auctionType == AuctionType.OPENING;
      case AT_CLOSE -> auctionType == AuctionType.CLOSING;
    };
  }

  /** Returns false only if no limit order is {@code at_open} or {@code at_close}. */
  boolean mayHaveAuctionOnlyOrders() {
    return mayHaveAuctionOnlyOrders;
  }

  long getAuctionCount() {
    return auctionCount;
  }

  long getEndTime() {
    return endTime;
  }

  /** Returns whether the market has a closed auction without an end. */
  boolean isSuspended() {
    return closed && auctionType != null && endTime == NO_END;
  }

  /** Returns whether the running auction is the last one of the session. */
  boolean closesAfterAuction() {
    return auctionType != null
        && (closed || auctionType == AuctionType.CLOSING || nextPhase == NextPhase.CLOSED);
  }

  /** Returns whether a scheduled day close must wait for the running auction. */
  boolean delaysDayClose() {
    return hasUnfinishedClose()
        || (!halted && auctionType == AuctionType.OPENING && endTime != NO_END);
  }

  private boolean hasUnfinishedClose() {
    return closesAfterAuction() && !halted && !isSuspended();
  }

  NextPhase getNextPhase() {
    return nextPhase;
  }

  void setNextPhase(NextPhase value) {
    nextPhase = value;
  }

  boolean isExtensible() {
    return extensible;
  }

  void setEnd(long time, boolean mayExtend) {
    endTime = time;
    extensible = mayExtend;
  }

  /** Starts the next auction, with the orders of any running one. */
  void startAuction(AuctionType type) {
    if (auctionType == null) {
      book.startCollecting();
      prices.getUnbustedTrades().onAuctionStart(book);
    }
    auctionType = type;
    auctionCount++;
    setEnd(NO_END, false);
    setClosed(false);
  }

  /** Call once the book is uncrossed and has only limit orders for the day. */
  void finishAuction() {
    book.stopCollecting();
    boolean closing = closesAfterAuction();
    if (nextPhase == NextPhase.CLOSED && auctionType != AuctionType.CLOSING) {
      nextPhase = NextPhase.DEFAULT;
    }
    auctionType = null;
    mayHaveAuctionOnlyOrders = false;
    setEnd(NO_END, false);
    setClosed(closing);
  }

  InstrumentStatus describeStatus() {
    return new InstrumentStatus(
        instrumentId,
        getPhase(),
        auctionType == null
            ? null
            : new InstrumentStatus.Auction(
                new AuctionId(instrumentId, auctionCount),
                auctionType,
                endTime != NO_END,
                hasUnfinishedClose(),
                computeIndication()),
        prices.getReferencePrice(),
        prices.getStaticPrice(),
        prices.getRanges(),
        prices.getOpeningPrice(),
        prices.getClosingPrice());
  }

  void writeTo(ByteWriter writer) {
    writer.writeBoolean(closed);
    writer.writeBoolean(delisted);
    writer.writeVarLong(auctionCount);
    writer.writeBoolean(auctionType != null);
    if (auctionType != null) {
      writer.writeByte(auctionType.getCode());
      writer.writeVarLong(endTime);
      writer.writeBoolean(extensible);
    }
    prices.writeTo(writer);
  }

  void restoreState(ByteReader reader) {
    closed = reader.readBoolean();
    delisted = reader.readBoolean();
    auctionCount = reader.readVarLong();
    if (reader.readBoolean()) {
      auctionType = reader.readEnum(AuctionType.values());
      setEnd(reader.readVarLong(), reader.readBoolean());
      book.restoreCollecting(true);
      mayHaveAuctionOnlyOrders = true;
    }
    prices.restoreState(reader);
    updateRestriction();
  }

  private void updateRestriction() {
    book.setRestricted(getPhase() != TradingPhase.TRADING);
  }
}
