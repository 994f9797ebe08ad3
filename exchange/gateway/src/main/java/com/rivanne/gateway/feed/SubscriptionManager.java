package com.rivanne.gateway.feed;

import com.rivanne.cluster.shard.FeedUpdate;
import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.session.Session;
import com.rivanne.gateway.session.Subscription;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.Subscribe;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Attaches subscriptions to the feeds of a loop and keeps the leaders' filters current.
 *
 * <p>Every 100 ms, 32 subscriptions of a loop in turn get progress messages that advance their idle
 * cursors, or more if a round would exceed 2 s.
 */
public final class SubscriptionManager {
  // The more subscriptions, the less often each gets progress messages. The interval is bounded,
  // because after a failover the leaders must scan all history since a cursor last advanced.
  private static final int PROGRESS_SUBSCRIPTIONS_PER_TICK = 32;
  private static final int MAX_PROGRESS_INTERVAL_TICKS = 20;

  private final ReportSubscribers reportSubscribers;
  private final List<ShardFeed> feeds;
  private final Consumer<FeedUpdate> updateSender;
  private final NetsFeed netsFeed;
  private final CursorValidator cursorValidator;
  private long filterVersion;

  public SubscriptionManager(
      LoopContext context,
      ReportSubscribers reportSubscribers,
      List<ShardFeed> feeds,
      Consumer<FeedUpdate> updateSender) {
    this.reportSubscribers = reportSubscribers;
    this.feeds = feeds;
    this.updateSender = updateSender;
    netsFeed = new NetsFeed(context);
    cursorValidator = new CursorValidator(feeds);
  }

  public Subscription addSubscription(Session session, Subscribe request) {
    session.setReportFormat(request);
    Subscription subscription = new Subscription(session, request, ++filterVersion);
    // Sent at once, so that it precedes the session's next request on every link.
    ReportSelection added =
        new ReportSelection(
            subscription.getFirms(ReportTopic.FILLS),
            subscription.getFirms(ReportTopic.ORDER_EVENTS));
    updateSender.accept(new FeedUpdate(filterVersion, added, ReportSelection.EMPTY));
    if (subscription.hasReports()) {
      reportSubscribers.addSubscription(subscription);
      feeds.forEach(feed -> feed.addSubscription(subscription));
    }
    if (subscription.hasTopic(ReportTopic.NETS)) {
      netsFeed.resolveStart(subscription);
    }
    subscription.setStartListener(() -> startSubscription(subscription));
    cursorValidator.addSubscription(subscription);
    session.setDrainListener(this::requestPages);
    return subscription;
  }

  public void removeSubscription(Subscription subscription) {
    reportSubscribers.removeSubscription(subscription);
    feeds.forEach(feed -> feed.removeSubscription(subscription));
    netsFeed.removeSubscription(subscription);
  }

  /**
   * Returns the request that continues {@code subscription}, which must have caught up, after all
   * that was sent. Returns null while its nets are within an epoch.
   */
  public @Nullable Subscribe prepareResume(Subscription subscription) {
    Subscribe request = subscription.getRequest();
    OptionalLong settledEpoch =
        subscription.hasTopic(ReportTopic.NETS)
            ? netsFeed.announceCompleteEpoch(subscription)
            : OptionalLong.of(request.settledEpoch());
    if (settledEpoch.isEmpty()) {
      return null;
    }
    long[] sequences = new long[feeds.size()];
    Arrays.setAll(
        sequences,
        shard -> Math.max(subscription.getCursor(shard), feeds.get(shard).getPosition()));
    return new Subscribe(
        request.firms(),
        request.topicMask(),
        sequences,
        settledEpoch.getAsLong(),
        request.acceptsPacked(),
        request.acceptsTimes());
  }

  /** Returns the update that brings the empty filter of a new link up to date. */
  public FeedUpdate createFullUpdate() {
    return new FeedUpdate(filterVersion, reportSubscribers.getSelection(), ReportSelection.EMPTY);
  }

  public void onTick() {
    ReportSelection released = reportSubscribers.takeReleasedSelection();
    if (!released.equals(ReportSelection.EMPTY)) {
      updateSender.accept(new FeedUpdate(filterVersion, ReportSelection.EMPTY, released));
    }
    int subscriptionCount = reportSubscribers.getSubscriptions().size();
    int progressCount =
        Math.clamp(
            PROGRESS_SUBSCRIPTIONS_PER_TICK,
            Math.ceilDiv(subscriptionCount, MAX_PROGRESS_INTERVAL_TICKS),
            subscriptionCount);
    for (int index = 0; index < progressCount; index++) {
      Subscription subscription = reportSubscribers.rotateSubscriptions();
      if (!subscription.getSession().checkCongestion()) {
        // First, or an idle client would see the open epoch seconds ahead of the settled one.
        var _ = netsFeed.announceCompleteEpoch(subscription);
        feeds.forEach(feed -> feed.sendProgress(subscription));
      }
    }
    netsFeed.onTick();
    cursorValidator.onTick();
  }

  /** The first {@code EpochSettled} is an event, so it follows the positions of all shards. */
  private void startSubscription(Subscription subscription) {
    if (subscription.hasReports()) {
      reportSubscribers.markStarted(subscription);
      for (ShardFeed feed : feeds) {
        feed.startSubscription(subscription);
      }
    }
    if (subscription.hasTopic(ReportTopic.NETS)) {
      netsFeed.addSubscription(subscription);
    }
  }

  private void requestPages() {
    feeds.forEach(ShardFeed::requestPage);
    netsFeed.requestCatchUpPage();
  }
}
