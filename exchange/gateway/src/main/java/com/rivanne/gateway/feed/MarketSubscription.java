package com.rivanne.gateway.feed;

import com.rivanne.cluster.shard.BookPosition;
import com.rivanne.cluster.shard.MarketMessage;
import com.rivanne.codec.ByteWriter;
import com.rivanne.gateway.session.CredentialUsage;
import com.rivanne.gateway.session.Session;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.wire.EarlierSchemas;
import com.rivanne.protocol.wire.MarketData;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.protocol.wire.SubscribeMarketData;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One session's market data from one shard. It is <i>lagging</i> while it reads past trades, then
 * gets the feed together with pages of its books, and finally only the feed. Loop-owned.
 */
final class MarketSubscription {
  // What a frame and a page cost, in events of the credential's rate.
  private static final int FRAME_COST = 8;
  private static final int PAGE_COST = 4096;
  // An idle shard's leader sends a frame for each epoch.
  private static final int IDLE_FRAMES_PER_PROGRESS = 10;
  private static final Set<MarketEvent.Kind> DEPTH_KINDS =
      EnumSet.of(
          MarketEvent.Kind.LEVEL,
          MarketEvent.Kind.TRADE,
          MarketEvent.Kind.BUST,
          MarketEvent.Kind.SNAPSHOT_LEVEL);

  private final Session session;
  private final BitSet instrumentIds;
  private final int schemaVersion;
  private final boolean omitsDepth;
  private long cursor;
  // Null while lagging.
  private @Nullable BookPosition position;
  private int idleFrameCount;

  MarketSubscription(Session session, SubscribeMarketData request, long cursor) {
    this.session = session;
    instrumentIds = request.instrumentIds();
    schemaVersion = request.schemaVersion();
    omitsDepth = request.omitsDepth();
    this.cursor = cursor;
  }

  CredentialUsage getUsage() {
    return session.getUsage();
  }

  BitSet getInstrumentIds() {
    return instrumentIds;
  }

  /** Returns the report sequence through which all trades were sent. */
  long getCursor() {
    return cursor;
  }

  boolean isLagging() {
    return position == null;
  }

  void startLagging() {
    position = null;
    if (omitsDepth) {
      // It has no use for the trades that it has missed.
      cursor = Subscribe.FROM_NOW;
    }
  }

  boolean needsPage() {
    return !BookPosition.END.equals(position);
  }

  /** Returns whether the session's output buffer and its credential's rate allow more events. */
  boolean canReceive() {
    return !session.checkCongestion() && session.chargeMarketEvents(0);
  }

  MarketMessage.PageQuery createQuery(int shard, long pageId) {
    session.chargeMarketEvents(PAGE_COST);
    return new MarketMessage.PageQuery(shard, pageId, instrumentIds, cursor, position);
  }

  void deliverPage(MarketMessage.Page page) {
    position = page.nextPosition();
    cursor = page.data().reportSequence();
    sendData(
        omitsDepth
            ? filterEvents(page.data(), new MarketEvent(), new ByteWriter(), this::isSelectedKind)
            : page.data());
  }

  /**
   * Sends the selected events of a feed frame, using {@code view} and {@code buffer} as scratch
   * space. Returns false, with nothing sent, if the session cannot take them.
   */
  boolean tryDeliverFeed(MarketData feed, MarketEvent view, ByteWriter buffer) {
    MarketData selected = selectEvents(feed, view, buffer);
    if (selected.eventCount() > 0 || ++idleFrameCount >= IDLE_FRAMES_PER_PROGRESS) {
      if (!canReceive()) {
        return false;
      }
      sendData(selected);
    }
    cursor = feed.reportSequence();
    return true;
  }

  /** Copies nothing for a reader of the whole feed. */
  private MarketData selectEvents(MarketData feed, MarketEvent view, ByteWriter buffer) {
    int prefixCount = 0;
    while (prefixCount < feed.eventCount() && isSelected(feed.getEvent(prefixCount, view))) {
      prefixCount++;
    }
    if (prefixCount == feed.eventCount()) {
      return feed;
    }
    return filterEvents(feed, view, buffer, this::isSelected);
  }

  private static MarketData filterEvents(
      MarketData data, MarketEvent view, ByteWriter buffer, Predicate<MarketEvent> filter) {
    buffer.clear();
    for (int index = 0; index < data.eventCount(); index++) {
      if (filter.test(data.getEvent(index, view))) {
        view.copyTo(buffer);
      }
    }
    return MarketData.wrap(data.shard(), data.reportSequence(), buffer);
  }

  private boolean isSelectedKind(MarketEvent event) {
    return !omitsDepth || !DEPTH_KINDS.contains(event.getKind());
  }

  private boolean isSelected(MarketEvent event) {
    BookPosition bookPosition = Objects.requireNonNull(position, "subscription is lagging");
    int instrumentId = event.getInstrumentId();
    return instrumentIds.get(instrumentId)
        && isSelectedKind(event)
        && (bookPosition.hasStartedBook(instrumentId)
            || event.getKind() == MarketEvent.Kind.TRADE
            || event.getKind() == MarketEvent.Kind.BUST);
  }

  private void sendData(MarketData data) {
    idleFrameCount = 0;
    session.chargeMarketEvents(FRAME_COST + data.eventCount());
    session.sendMarketData(
        EarlierSchemas.needsConversion(schemaVersion)
            ? EarlierSchemas.convertMarketData(data, schemaVersion)
            : data);
  }
}
