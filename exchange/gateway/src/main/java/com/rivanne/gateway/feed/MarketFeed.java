package com.rivanne.gateway.feed;

import com.rivanne.cluster.shard.MarketMessage;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.gateway.link.LeaderTracker;
import com.rivanne.gateway.link.MatchingLink;
import com.rivanne.gateway.session.Session;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.wire.MarketData;
import com.rivanne.protocol.wire.SubscribeMarketData;
import com.rivanne.transport.Connection;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one shard's market data to a loop's sessions. The gateway keeps no book and buffers no
 * event: after a leader change, an overflow of the link or congestion of a session, subscriptions
 * read their missed trades and new snapshots from the leader, one page at a time. Loop-owned.
 */
public final class MarketFeed {
  private static final int PAGE_TIMEOUT_TICKS = 50;

  private final int shard;
  private final LeaderTracker leader;
  private final DeferredTask sendTask;
  private final Map<Session, MarketSubscription> subscriptions = new LinkedHashMap<>();
  private final MarketPageQueue pageQueue = new MarketPageQueue();
  private final Map<Integer, Integer> subscriberCountByInstrument = new HashMap<>();
  private final MarketEvent view = new MarketEvent();
  private final ByteWriter buffer = new ByteWriter();
  private boolean filterChanged;
  private @Nullable MarketSubscription pageOwner;
  private long pageId;
  private int pageAgeTicks;

  public MarketFeed(EventLoop loop, int shard, LeaderTracker leader) {
    this.shard = shard;
    this.leader = leader;
    sendTask = new DeferredTask(loop, this::sendMessages);
  }

  /** Replaces the subscription of {@code session}, which keeps its cursor if it has one. */
  public void setSubscription(Session session, SubscribeMarketData request) {
    MarketSubscription previous = subscriptions.get(session);
    removeSession(session);
    if (!request.instrumentIds().isEmpty()) {
      long cursor = previous == null ? request.reportSequence() : previous.getCursor();
      var subscription = new MarketSubscription(session, request, cursor);
      subscriptions.put(session, subscription);
      addSubscriberCounts(subscription, 1);
      startLagging(subscription);
    }
  }

  public void removeSession(Session session) {
    MarketSubscription subscription = subscriptions.remove(session);
    if (subscription != null) {
      abandonPage(subscription);
      pageQueue.removeSubscription(subscription);
      addSubscriberCounts(subscription, -1);
    }
  }

  /** Sends the filter again and resynchronizes every subscription, as a new leader requires. */
  public void restartFeed() {
    filterChanged = !subscriptions.isEmpty();
    subscriptions.values().forEach(this::startLagging);
  }

  public void onTick() {
    if (pageOwner != null && ++pageAgeTicks >= PAGE_TIMEOUT_TICKS) {
      startLagging(pageOwner);
    }
    pageQueue.addDeferredSubscriptions();
    if (filterChanged || !pageQueue.isEmpty()) {
      sendTask.requestRun();
    }
  }

  public void onMessage(MatchingLink source, MarketMessage message) {
    if (!leader.isLatestLink(source)) {
      return;
    }
    switch (message) {
      case MarketMessage.Feed feed -> deliverFeed(feed.data());
      case MarketMessage.Page page -> deliverPage(page);
      case MarketMessage.Overflow _ -> restartFeed();
      default -> throw new MalformedDataException("unexpected " + message + " from a leader");
    }
  }

  private void deliverFeed(MarketData data) {
    for (MarketSubscription subscription : subscriptions.values()) {
      if (!subscription.isLagging() && !subscription.tryDeliverFeed(data, view, buffer)) {
        startLagging(subscription);
      }
    }
  }

  private void deliverPage(MarketMessage.Page page) {
    MarketSubscription owner = pageOwner;
    if (owner == null || page.pageId() != pageId) {
      return;
    }
    pageOwner = null;
    // A leader that cannot serve the page answers with no progress, and is asked at the next tick.
    if (page.nextPosition() != null || page.data().reportSequence() > owner.getCursor()) {
      owner.deliverPage(page);
      if (owner.needsPage()) {
        pageQueue.addSubscription(owner);
      }
    } else {
      pageQueue.deferSubscription(owner);
    }
    sendTask.requestRun();
  }

  private void startLagging(MarketSubscription subscription) {
    subscription.startLagging();
    abandonPage(subscription);
    pageQueue.addSubscription(subscription);
  }

  private void abandonPage(MarketSubscription subscription) {
    if (subscription.equals(pageOwner)) {
      pageOwner = null;
    }
    sendTask.requestRun();
  }

  private void addSubscriberCounts(MarketSubscription subscription, int change) {
    subscription.getInstrumentIds().stream()
        .forEach(id -> subscriberCountByInstrument.merge(id, change, Integer::sum));
    filterChanged = true;
  }

  private void sendMessages() {
    Connection connection = leader.getConnection();
    if (connection == null) {
      return;
    }
    // The filter comes first, so the feed covers a subscription by the time of its first page.
    if (filterChanged) {
      filterChanged = false;
      BitSet filter = new BitSet();
      subscriberCountByInstrument.forEach((id, count) -> filter.set(id, count > 0));
      new MarketMessage.Filter(shard, filter).send(connection);
    }
    if (pageOwner == null) {
      pageOwner = pageQueue.pollSubscription();
      if (pageOwner != null) {
        pageAgeTicks = 0;
        pageOwner.createQuery(shard, ++pageId).send(connection);
      }
    }
  }
}
