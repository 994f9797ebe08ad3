package com.rivanne.gateway;

import com.rivanne.cluster.shard.ReportReader;
import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.PackedReport;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The subscriptions of one loop that select execution reports, by firm and topic. Loop-owned. */
final class ReportSubscribers {
  private static final int MAX_PREFETCHED_FIRMS = 1_024;

  private final SequencedSet<Subscription> subscriptions = new LinkedHashSet<>();
  private final SubscriberIndex<Subscription> fills;
  private final SubscriberIndex<Subscription> orderEvents;

  private final int[] prefetchedFirms = new int[MAX_PREFETCHED_FIRMS];

  // Keeps the JIT compiler from removing the loads of prefetchSubscribers.
  @SuppressWarnings("UnusedVariable")
  private int prefetchSink;

  ReportSubscribers(int firmCount) {
    fills = new SubscriberIndex<>(firmCount, new Subscription[0]);
    orderEvents = new SubscriberIndex<>(firmCount, new Subscription[0]);
  }

  void addSubscription(Subscription subscription) {
    subscriptions.add(subscription);
    fills.addSubscriber(subscription, subscription.getFirms(ReportTopic.FILLS));
    orderEvents.addSubscriber(subscription, subscription.getFirms(ReportTopic.ORDER_EVENTS));
  }

  void removeSubscription(Subscription subscription) {
    subscriptions.remove(subscription);
    fills.removeSubscriber(subscription, subscription.getFirms(ReportTopic.FILLS));
    orderEvents.removeSubscriber(subscription, subscription.getFirms(ReportTopic.ORDER_EVENTS));
  }

  Collection<Subscription> getSubscriptions() {
    return subscriptions;
  }

  /** Returns each subscription in turn. There must be at least one. */
  Subscription rotateSubscriptions() {
    Subscription subscription = subscriptions.getFirst();
    subscriptions.addLast(subscription);
    return subscription;
  }

  Subscription[] getSubscribers(PackedReport report) {
    return (report.getKind() == ReportKind.FILL ? fills : orderEvents)
        .getSubscribers(report.getFirm());
  }

  /** Loads the entries of the firms in {@code frame} into the CPU cache. */
  void prefetchSubscribers(ReportReader frame) {
    int firmCount = frame.peekFirms(prefetchedFirms);
    // Only in a loop this short do many cache misses overlap.
    int sum = 0;
    for (int index = 0; index < firmCount; index++) {
      sum += fills.getSubscribers(prefetchedFirms[index]).length;
    }
    prefetchSink = sum;
  }

  ReportSelection getSelection() {
    return new ReportSelection(fills.getFirms(), orderEvents.getFirms());
  }

  /** Returns what has lost its last subscriber since the previous call. */
  ReportSelection takeReleasedSelection() {
    return new ReportSelection(fills.takeReleasedFirms(), orderEvents.takeReleasedFirms());
  }
}
