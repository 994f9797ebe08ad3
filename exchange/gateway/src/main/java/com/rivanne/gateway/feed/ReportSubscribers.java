package com.rivanne.gateway.feed;

import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.codec.ByteReader;
import com.rivanne.gateway.context.EpochTracker;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.session.AnswerBuffers;
import com.rivanne.gateway.session.Session;
import com.rivanne.gateway.session.SessionTable;
import com.rivanne.gateway.session.Subscription;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.PackedReport;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/** The subscriptions of one loop that select execution reports, by firm and topic. Loop-owned. */
public final class ReportSubscribers {

  private final SequencedSet<Subscription> subscriptions = new LinkedHashSet<>();
  private final Set<Subscription> unstarted = new HashSet<>();
  private final SubscriberIndex<Subscription> fills;
  private final SubscriberIndex<Subscription> orderEvents;

  private final AnswerBuffers buffers;
  private final EpochTracker epochs;
  // By firm, the slot of its only subscriber if that accepts unchanged reports, or else NO_SLOT.
  private char[] fillSlots = {};
  private char[] orderEventSlots = {};

  public ReportSubscribers(LoopContext context, AnswerBuffers buffers) {
    this.buffers = buffers;
    epochs = context.epochs();
    fills = new SubscriberIndex<>(context.cluster().firmCount(), new Subscription[0]);
    orderEvents = new SubscriberIndex<>(context.cluster().firmCount(), new Subscription[0]);
  }

  void addSubscription(Subscription subscription) {
    subscriptions.add(subscription);
    unstarted.add(subscription);
    fills.addSubscriber(subscription, subscription.getFirms(ReportTopic.FILLS));
    orderEvents.addSubscriber(subscription, subscription.getFirms(ReportTopic.ORDER_EVENTS));
    updateSlots(subscription);
  }

  void removeSubscription(Subscription subscription) {
    subscriptions.remove(subscription);
    unstarted.remove(subscription);
    fills.removeSubscriber(subscription, subscription.getFirms(ReportTopic.FILLS));
    orderEvents.removeSubscriber(subscription, subscription.getFirms(ReportTopic.ORDER_EVENTS));
    updateSlots(subscription);
  }

  void markStarted(Subscription subscription) {
    unstarted.remove(subscription);
  }

  boolean areAllStarted() {
    return unstarted.isEmpty();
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

  /**
   * Copies the next of {@code reports} to their subscribers' buffers without decoding them, up to
   * the first that lacks a single subscriber with buffer space. All subscribers must be live, and
   * must not have received these reports.
   */
  void forwardReports(ByteReader reports) {
    byte[] bytes = reports.getArray();
    int lastOffset = -1;
    int lastFillOffset = -1;
    while (reports.hasRemaining()) {
      int offset = reports.getPosition();
      int firm = PackedReport.skipReport(reports);
      boolean isFill = PackedReport.isFillAt(bytes, offset);
      char[] slots = isFill ? fillSlots : orderEventSlots;
      if (firm >= slots.length || !buffers.hasSpace(slots[firm])) {
        reports.setPosition(offset);
        break;
      }
      buffers.appendReport(slots[firm], bytes, offset, reports.getPosition() - offset);
      lastOffset = offset;
      lastFillOffset = isFill ? offset : lastFillOffset;
    }
    // The epochs of a shard's reports never fall.
    if (lastOffset >= 0) {
      buffers.recordReportEpoch(PackedReport.getEpochAt(bytes, lastOffset));
    }
    if (lastFillOffset >= 0) {
      epochs.recordFillEpoch(PackedReport.getEpochAt(bytes, lastFillOffset));
    }
  }

  ReportSelection getSelection() {
    return new ReportSelection(fills.getFirms(), orderEvents.getFirms());
  }

  /** Returns what has lost its last subscriber since the previous call. */
  ReportSelection takeReleasedSelection() {
    return new ReportSelection(fills.takeReleasedFirms(), orderEvents.takeReleasedFirms());
  }

  private void updateSlots(Subscription changed) {
    fillSlots = updateSlots(fillSlots, fills, changed.getFirms(ReportTopic.FILLS));
    orderEventSlots =
        updateSlots(orderEventSlots, orderEvents, changed.getFirms(ReportTopic.ORDER_EVENTS));
  }

  private static char[] updateSlots(
      char[] slots, SubscriberIndex<Subscription> index, FirmSet changedFirms) {
    int length = index.getHighestFirm() + 1;
    char[] updated = length > slots.length ? Arrays.copyOf(slots, length) : slots;
    changedFirms
        .streamFirms()
        .forEach(firm -> updated[firm] = findSlot(index.getSubscribers(firm)));
    return updated;
  }

  private static char findSlot(Subscription[] subscribers) {
    if (subscribers.length != 1) {
      return SessionTable.NO_SLOT;
    }
    Session session = subscribers[0].getSession();
    return session.acceptsUnchangedReports() && session.getSlot() <= Character.MAX_VALUE
        ? (char) session.getSlot()
        : SessionTable.NO_SLOT;
  }
}
