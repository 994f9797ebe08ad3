package com.rivanne.node.marketdata;

import com.rivanne.cluster.shard.MarketMessage;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.matching.ShardState;
import com.rivanne.matching.book.BookObserver;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.TradingState;
import com.rivanne.protocol.wire.MarketData;
import com.rivanne.replication.Replica;
import com.rivanne.transport.Connection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Streams a leader's trades and level changes to the gateway links that select them. It observes
 * only the selected books. A slow link never slows matching: it loses its feed, and its gateway
 * starts again with pages. Owned by the shard's event loop.
 */
public final class MarketPublisher {
  private final int shard;
  private final ShardState state;
  private final int frameBytes;
  private final long maxLinkBacklogBytes;
  private final MarketPages pages;
  private final Map<Connection, Feed> feedsByLink = new LinkedHashMap<>();
  private final List<Feed> unflushedFeeds = new ArrayList<>();
  // By instrument ID.
  private final Map<Integer, FeedObserver> observers = new TreeMap<>();
  private long announcedEpoch;
  private long indicatedEpoch;
  private final BitSet unopenedInstrumentIds = new BitSet();

  /** {@code frameBytes} is the size at which a frame of a feed or a page ends. */
  public MarketPublisher(
      Replica replica, ShardState state, int frameBytes, long maxLinkBacklogBytes) {
    this.shard = replica.getGroupId();
    this.state = state;
    this.frameBytes = frameBytes;
    this.maxLinkBacklogBytes = maxLinkBacklogBytes;
    pages = new MarketPages(replica, state, frameBytes);
  }

  public void onMessage(Connection link, MarketMessage message) {
    switch (message) {
      case MarketMessage.Filter filter -> setFilter(link, filter.instrumentIds());
      case MarketMessage.PageQuery query -> pages.answerQuery(link, query);
      default -> throw new MalformedDataException("unexpected " + message + " from a gateway");
    }
  }

  /** Drops pending pages, because the shard may move away from the loop that owns the links. */
  public void stop() {
    pages.stop();
  }

  public void closeFeed(Connection link) {
    setFilter(link, new BitSet());
  }

  /** Call after every apply. After a seal, idle feeds also get a frame, which advances cursors. */
  public void flushFeeds() {
    if (feedsByLink.isEmpty()) {
      return;
    }
    observeOpenedBooks();
    long openEpoch = state.getEpochs().getOpenEpoch();
    if (openEpoch != indicatedEpoch && !state.getAuctions().isUncrossing()) {
      observers.values().forEach(FeedObserver::publishIndication);
      indicatedEpoch = openEpoch;
    }
    (openEpoch == announcedEpoch ? unflushedFeeds : feedsByLink.values()).forEach(Feed::sendFrame);
    unflushedFeeds.clear();
    announcedEpoch = openEpoch;
  }

  private void setFilter(Connection link, BitSet instrumentIds) {
    Feed feed = feedsByLink.computeIfAbsent(link, Feed::new);
    BitSet changedIds = feed.instrumentIds;
    changedIds.xor(instrumentIds);
    feed.instrumentIds = instrumentIds;
    feed.overflowed = false;
    if (instrumentIds.isEmpty()) {
      feedsByLink.remove(link);
    }
    changedIds.stream().forEach(this::updateObserver);
  }

  private void observeOpenedBooks() {
    for (int id = unopenedInstrumentIds.nextSetBit(0);
        id >= 0;
        id = unopenedInstrumentIds.nextSetBit(id + 1)) {
      OrderBook book = state.findBook(id);
      if (book != null) {
        updateObserver(id);
        BookObserver observer = book.getObserver();
        TradingState tradingState = state.getCommands().getTradingState(id);
        if (observer != null && !tradingState.equals(TradingState.UNRESTRICTED)) {
          observer.onStateChange(book.getLevelChangeCount(), tradingState);
        }
      }
    }
  }

  private void updateObserver(int instrumentId) {
    OrderBook book = state.findBook(instrumentId);
    Feed[] feeds =
        feedsByLink.values().stream()
            .filter(feed -> feed.instrumentIds.get(instrumentId))
            .toArray(Feed[]::new);
    unopenedInstrumentIds.set(instrumentId, book == null && feeds.length > 0);
    if (book != null) {
      FeedObserver observer =
          feeds.length == 0 ? null : new FeedObserver(state, instrumentId, feeds);
      observers.compute(instrumentId, (_, _) -> observer);
      book.setObserver(observer);
    }
  }

  private final class Feed implements FeedObserver.EventSink {
    private final Connection link;
    private final ByteWriter events = new ByteWriter();
    private BitSet instrumentIds = new BitSet();
    private boolean overflowed;

    Feed(Connection link) {
      this.link = link;
    }

    /**
     * A full frame is sent before an event and not after it, because a trade is published before
     * the history numbers it, and a frame's sequence must cover the frame's trades.
     */
    @Override
    public ByteWriter prepareAppend() {
      if (events.isEmpty()) {
        unflushedFeeds.add(this);
      } else if (events.getLength() >= frameBytes) {
        sendFrame();
      }
      return events;
    }

    void sendFrame() {
      if (!overflowed) {
        overflowed = link.getQueuedBytes() > maxLinkBacklogBytes;
        var data = MarketData.wrap(shard, state.getHistory().getLastSequence(), events);
        (overflowed ? new MarketMessage.Overflow(shard) : new MarketMessage.Feed(shard, data))
            .send(link);
      }
      events.clear();
    }
  }
}
