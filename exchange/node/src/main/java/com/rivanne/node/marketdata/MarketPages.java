package com.rivanne.node.marketdata;

import com.rivanne.cluster.shard.BookPosition;
import com.rivanne.cluster.shard.MarketMessage;
import com.rivanne.cluster.shard.MarketMessage.PageQuery;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.ReportSink;
import com.rivanne.matching.ShardState;
import com.rivanne.matching.auction.Market;
import com.rivanne.matching.auction.ReferencePrices;
import com.rivanne.matching.book.LevelVisitor;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.MarketEvent.Kind;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.protocol.TradingState;
import com.rivanne.protocol.wire.MarketData;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.replication.Replica;
import com.rivanne.transport.Connection;
import java.util.EnumSet;
import org.jspecify.annotations.Nullable;

/**
 * Brings a subscriber up to the feed: first past trades from the history, then the price levels of
 * its books. Pages are bounded, so no book is deep enough to stall the loop. Feeds are flushed
 * after every apply, so a page cannot overtake an event. Owned by the shard's event loop.
 */
final class MarketPages {
  private static final int MAX_PENDING_PAGES = 256;

  private final Replica replica;
  private final ShardState state;
  private final int pageBytes;
  private int pendingPageCount;
  private boolean stopped;

  MarketPages(Replica replica, ShardState state, int pageBytes) {
    this.replica = replica;
    this.state = state;
    this.pageBytes = pageBytes;
  }

  void answerQuery(Connection link, PageQuery query) {
    PageWriter page = new PageWriter(link, query, pageBytes);
    BookPosition position = query.position();
    // A deposed leader can be behind the subscriber, whose books must not go back in time.
    if (pendingPageCount == MAX_PENDING_PAGES || query.afterSequence() > getHeadSequence()) {
      page.sendPage(query.afterSequence(), null);
    } else if (position != null) {
      pendingPageCount++;
      state.getHistory().getReader().runBetweenOrders(() -> sendBooks(page, position));
    } else {
      pendingPageCount++;
      // Equal report sequences do not imply equal states: a halt or a band has no report.
      replica.confirmRead(confirmed -> readTrades(page, confirmed));
    }
  }

  private void sendBooks(PageWriter page, BookPosition position) {
    if (!stopped) {
      pendingPageCount--;
      page.sendPage(getHeadSequence(), appendBooks(page, position));
    }
  }

  private void readTrades(PageWriter page, boolean confirmed) {
    long afterSequence = page.query.afterSequence();
    if (stopped) {
      return;
    }
    if (!confirmed) {
      pendingPageCount--;
      page.sendPage(afterSequence, null);
    } else if (afterSequence == Subscribe.FROM_NOW) {
      finishTrades(page, getHeadSequence());
    } else {
      long archivedSequence = state.getHistory().getDays().getArchivedSequence();
      state
          .getHistory()
          .getReader()
          .readReports(
              Math.max(afterSequence, archivedSequence),
              page,
              sequence -> finishTrades(page, sequence));
    }
  }

  void stop() {
    stopped = true;
  }

  private void finishTrades(PageWriter page, long throughSequence) {
    if (stopped) {
      return;
    }
    pendingPageCount--;
    page.sendPage(
        throughSequence, throughSequence == getHeadSequence() ? BookPosition.START : null);
  }

  /** Returns where the next page starts. */
  private BookPosition appendBooks(PageWriter page, BookPosition start) {
    BookPosition position = start;
    while (!page.isFull()) {
      int instrumentId = page.query.instrumentIds().nextSetBit(position.instrumentId());
      if (instrumentId < 0) {
        return BookPosition.END;
      }
      OrderBook book = state.findBook(instrumentId);
      if (!position.hasStartedBook(instrumentId)) {
        startSnapshot(page.events, instrumentId, book);
      }
      position = page.appendLevels(instrumentId, book, state.getHistory().getTimeUs(), position);
    }
    return position;
  }

  /** An instrument that is not open yet has no {@code book}, and gets an empty snapshot. */
  private void startSnapshot(ByteWriter events, int instrumentId, @Nullable OrderBook book) {
    long sequence = book == null ? 0 : book.getLevelChangeCount();
    long timeUs = state.getHistory().getTimeUs();
    MarketEvent.appendTo(
        events,
        Kind.SNAPSHOT_START,
        instrumentId,
        sequence,
        Side.BUY,
        MarketEvent.HAS_TRADE_COUNT,
        book == null ? 0 : book.getFillCount(),
        timeUs);
    Market market = state.findMarket(instrumentId);
    if (book == null || market == null) {
      return;
    }
    TradingState tradingState = state.getCommands().getTradingState(instrumentId);
    if (!tradingState.equals(TradingState.UNRESTRICTED)) {
      MarketEvent.appendState(events, instrumentId, sequence, tradingState, timeUs);
    }
    if (tradingState.phase() == TradingPhase.AUCTION) {
      AuctionIndication indication =
          state.getAuctions().isUncrossing() ? null : market.computeIndication();
      if (indication != null) {
        MarketEvent.appendIndication(events, instrumentId, sequence, indication, timeUs);
      }
      if (book.getObserver() instanceof FeedObserver observer) {
        observer.onSnapshotIndication(indication);
      }
    }
    ReferencePrices prices = market.getPrices();
    if (prices.getOpeningPrice() != Prices.NONE) {
      MarketEvent.appendOpeningPrice(
          events, instrumentId, sequence, prices.getOpeningPrice(), timeUs);
    }
    ClosingPrice close = prices.getClosingPrice();
    if (close != null) {
      MarketEvent.appendClosingPrice(events, instrumentId, sequence, close, timeUs);
    }
  }

  private long getHeadSequence() {
    return state.getHistory().getLastSequence();
  }

  /** Collects one page. Used by one thread at a time. */
  private static final class PageWriter implements ReportSink {
    private final Connection link;
    private final PageQuery query;
    private final int maxBytes;
    private final ByteWriter events = new ByteWriter();
    private long lastPrice;

    PageWriter(Connection link, PageQuery query, int maxBytes) {
      this.link = link;
      this.query = query;
      this.maxBytes = maxBytes;
    }

    @Override
    public boolean isSelected(int firm, ReportKind kind) {
      return kind == ReportKind.FILL;
    }

    @Override
    public void onReport(ExecutionReport fill) {
      if (!query.instrumentIds().get(fill.getInstrumentId())) {
        return;
      }
      if (fill.isBust() && fill.getSide() == Side.BUY) {
        MarketEvent.appendBust(
            events,
            fill.getInstrumentId(),
            fill.getFillSequence(),
            fill.getPrice(),
            fill.getQuantity(),
            fill.getTimeUs());
      } else if (fill.isPrimaryFill()) {
        MarketEvent.appendTrade(
            events,
            fill.getInstrumentId(),
            fill.getFillSequence(),
            fill.isAuctionFill() ? null : fill.getSide(),
            fill.getPrice(),
            fill.getQuantity(),
            fill.getTimeUs());
      }
    }

    @Override
    public boolean isFull() {
      return events.getLength() >= maxBytes;
    }

    /** Appends levels from {@code start} until the page is full, and returns the next position. */
    BookPosition appendLevels(
        int instrumentId, @Nullable OrderBook book, long timeUs, BookPosition start) {
      long sequence = book == null ? 0 : book.getLevelChangeCount();
      for (Side side : EnumSet.range(start.side(), Side.SELL)) {
        LevelVisitor visitor =
            (price, quantity) -> {
              MarketEvent.appendTo(
                  events,
                  Kind.SNAPSHOT_LEVEL,
                  instrumentId,
                  sequence,
                  side,
                  price,
                  quantity,
                  timeUs);
              lastPrice = price;
              return !isFull();
            };
        long afterPrice = side == start.side() ? start.afterPrice() : Prices.NONE;
        if (book != null && !book.isCollecting() && !book.visitLevels(side, afterPrice, visitor)) {
          return new BookPosition(instrumentId, side, lastPrice);
        }
      }
      MarketEvent.appendTo(
          events, Kind.SNAPSHOT_END, instrumentId, sequence, Side.BUY, 0, 0, timeUs);
      return BookPosition.startOf(instrumentId + 1);
    }

    void sendPage(long throughSequence, @Nullable BookPosition nextPosition) {
      var data = MarketData.wrap(query.shard(), throughSequence, events);
      new MarketMessage.Page(query.shard(), query.pageId(), nextPosition, data).send(link);
    }
  }
}
