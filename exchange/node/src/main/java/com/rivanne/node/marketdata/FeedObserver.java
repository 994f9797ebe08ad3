package com.rivanne.node.marketdata;

import com.rivanne.codec.ByteWriter;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.ShardState;
import com.rivanne.matching.auction.Market;
import com.rivanne.matching.book.BookObserver;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.protocol.TradingState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Appends one instrument's public events to the feeds that select it. Owned by the shard's loop.
 */
final class FeedObserver implements BookObserver {
  private final ShardHistory history;
  private final int instrumentId;
  private final OrderBook book;
  private final Market market;
  private final EventSink[] feeds;
  // The indication that every reader has, if there is one, and the inputs that gave it.
  private @Nullable AuctionIndication indication;
  private int indicatedChangeCount;
  private long indicatedReferencePrice;

  /** A feed. */
  interface EventSink {
    /** Returns the writer for the next event. */
    ByteWriter prepareAppend();
  }

  /** The shard must list the instrument. */
  FeedObserver(ShardState state, int instrumentId, EventSink[] feeds) {
    history = state.getHistory();
    this.instrumentId = instrumentId;
    book = Objects.requireNonNull(state.findBook(instrumentId));
    market = Objects.requireNonNull(state.findMarket(instrumentId));
    this.feeds = feeds;
  }

  @Override
  public void onLevelChange(long sequence, Side side, long price, long quantity) {
    for (EventSink feed : feeds) {
      MarketEvent.appendTo(
          feed.prepareAppend(),
          MarketEvent.Kind.LEVEL,
          instrumentId,
          sequence,
          side,
          price,
          quantity,
          history.getTimeUs());
    }
  }

  @Override
  public void onTrade(long fillSequence, @Nullable Side aggressorSide, long price, long quantity) {
    for (EventSink feed : feeds) {
      MarketEvent.appendTrade(
          feed.prepareAppend(),
          instrumentId,
          fillSequence,
          aggressorSide,
          price,
          quantity,
          history.getTimeUs());
    }
  }

  @Override
  public void onBust(long fillSequence, long price, long quantity) {
    for (EventSink feed : feeds) {
      MarketEvent.appendBust(
          feed.prepareAppend(), instrumentId, fillSequence, price, quantity, history.getTimeUs());
    }
  }

  @Override
  public void onStateChange(long sequence, TradingState state) {
    indication = null;
    for (EventSink feed : feeds) {
      MarketEvent.appendState(
          feed.prepareAppend(), instrumentId, sequence, state, history.getTimeUs());
    }
  }

  @Override
  public void onOpeningPrice(long sequence, long price) {
    for (EventSink feed : feeds) {
      MarketEvent.appendOpeningPrice(
          feed.prepareAppend(), instrumentId, sequence, price, history.getTimeUs());
    }
  }

  @Override
  public void onClosingPrice(long sequence, @Nullable ClosingPrice close) {
    for (EventSink feed : feeds) {
      MarketEvent.appendClosingPrice(
          feed.prepareAppend(), instrumentId, sequence, close, history.getTimeUs());
    }
  }

  /** Call when a snapshot gives one reader {@code value}, which may be newer than the feeds'. */
  void onSnapshotIndication(@Nullable AuctionIndication value) {
    if (!Objects.equals(value, indication)) {
      indication = null;
    }
  }

  /** Publishes the indication of a running auction, if it has changed. */
  void publishIndication() {
    long referencePrice = market.getPrices().getReferencePrice();
    if (market.getPhase() != TradingPhase.AUCTION
        || (indication != null
            && indicatedChangeCount == book.getHiddenChangeCount()
            && indicatedReferencePrice == referencePrice)) {
      return;
    }
    indicatedChangeCount = book.getHiddenChangeCount();
    indicatedReferencePrice = referencePrice;
    AuctionIndication current = market.computeIndication();
    if (!current.equals(indication)) {
      indication = current;
      for (EventSink feed : feeds) {
        MarketEvent.appendIndication(
            feed.prepareAppend(),
            instrumentId,
            book.getLevelChangeCount(),
            current,
            history.getTimeUs());
      }
    }
  }
}
