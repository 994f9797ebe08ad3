package com.rivanne.client;

import com.rivanne.transport.EventLoop;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Limits the time for which listeners occupy a loop that has a cancel-on-disconnect session, so
 * that its timers and reconnects proceed. Input that exceeds a time slice waits in the backlog of
 * its link, and the links take turns after each tick. Owned by that loop.
 */
final class DeliveryScheduler {
  /** The longest time for which the backlogs wait for a logon. */
  static final long MAX_HOLD_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long SLICE_NS = 2 * SessionGroup.TICK_NS;
  // Twice the time that a listener may take for one call. Anything longer is a pause.
  private static final long MAX_TICK_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Set<GatewayLink> waitingLinks = new LinkedHashSet<>();
  private int monitoredLinkCount;
  private long sliceStartNs;
  private long lastDeliveryEndNs;
  private boolean sliceExceeded;
  private boolean overloaded;

  DeliveryScheduler(EventLoop loop) {
    this.loop = loop;
    sliceStartNs = loop.getTimeNs();
  }

  void addMonitoredLinkCount(int change) {
    monitoredLinkCount += change;
  }

  boolean hasMonitoredLinks() {
    return monitoredLinkCount > 0;
  }

  boolean hasSliceEnded() {
    if (monitoredLinkCount == 0 || loop.getTimeNs() - sliceStartNs <= SLICE_NS) {
      return false;
    }
    sliceExceeded = true;
    return true;
  }

  /** Returns the time by which listeners have delayed the tick that starts at {@code nowNs}. */
  long computeTickDelayNs(long nowNs) {
    return sliceExceeded
        ? Math.min(nowNs - sliceStartNs - SessionGroup.TICK_NS, MAX_TICK_DELAY_NS)
        : 0;
  }

  void addWaitingLink(GatewayLink link) {
    waitingLinks.add(link);
  }

  /**
   * Starts a slice, and delivers backlogs until it ends. A logon takes several iterations of the
   * loop, so slow listeners wait while {@code isLogonUrgent}.
   */
  void runSlice(BooleanSupplier isLogonUrgent) {
    sliceStartNs = loop.getTimeNs();
    sliceExceeded = false;
    if (overloaded
        && sliceStartNs - lastDeliveryEndNs < MAX_HOLD_NS
        && isLogonUrgent.getAsBoolean()) {
      return;
    }
    for (int count = waitingLinks.size(); count > 0 && !hasSliceEnded(); count--) {
      Iterator<GatewayLink> iterator = waitingLinks.iterator();
      GatewayLink link = iterator.next();
      iterator.remove();
      link.deliverBacklog();
    }
    overloaded = !waitingLinks.isEmpty();
    lastDeliveryEndNs = loop.getTimeNs();
  }
}
