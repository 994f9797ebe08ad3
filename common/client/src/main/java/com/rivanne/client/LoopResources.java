package com.rivanne.client;

import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.GatewayList;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.PacedQueue;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The objects that all sessions of one event loop share. Owned by that loop. */
final class LoopResources {

  private static final int MIN_RECONNECTS_PER_MS = 1;
  private static final int MAX_RECONNECT_DELAY_MS = 5_000;
  // The rate at which other reconnects are paced.
  private static final int MAX_URGENT_STANDBYS_PER_TICK = 50;
  private static final int MAX_STANDBYS_PER_TICK = 1;

  // A listener may take 500 ms for each event. A gateway waits 2.5 s beyond the heartbeat interval
  // of a cancel-on-disconnect session, and 10 s beyond that of another.
  private static final int MONITORED_EVENTS_PER_CLOCK_READ = 4;
  private static final int EVENTS_PER_CLOCK_READ = 16;

  final EventLoop loop;
  final MessageEncoder encoder = new MessageEncoder();
  final MessageDecoder decoder = new MessageDecoder();
  final ExecutionReport report = new ExecutionReport();
  final PackedReport packedReport = new PackedReport();
  final NetChange net = new NetChange();
  final OrderRequest request = new OrderRequest();
  final InFlightRequests inFlightRequests = new InFlightRequests();
  final DeliveryScheduler deliveries;

  /**
   * The links whose backoff has ended, busiest first. After a gateway's death, their simultaneous
   * TLS handshakes would stall the loop's other sessions.
   */
  final PacedQueue<GatewayLink> reconnectingLinks;

  /** The number of {@link GatewayProbe} logons that may still start in this tick. */
  int probePermitCount;

  /** The time by which listeners have delayed the current tick. */
  long tickDelayNs;

  /** When the sessions last checked whether a heartbeat is due. */
  long lastHeartbeatCheckNs;

  /** The reference data of the latest logon. */
  @Nullable ReferenceData referenceData;

  /** The router that last handled a result, and so is in the CPU cache. */
  @Nullable RequestRouter activeRouter;

  /** Whether sessions use the gateways that are added to the cluster. */
  boolean followsGatewayLists = true;

  /** Whether each session acts for another client. */
  boolean isRelay;

  private int openedStandbyCount;
  private GatewayList gatewayList = GatewayList.EMPTY;
  private final Map<Endpoint.ClientPort, GatewayActivity> activitiesByGateway = new HashMap<>();
  private final LongConsumer heartbeatFlusher;
  private int eventsUntilClockRead = 1;
  private long iterationTimeNs;
  private boolean hasIterationTime;
  private final DeferredTask iterationEndTask;

  LoopResources(EventLoop loop, LongConsumer heartbeatFlusher) {
    this.loop = loop;
    this.heartbeatFlusher = heartbeatFlusher;
    deliveries = new DeliveryScheduler(loop);
    lastHeartbeatCheckNs = loop.getTimeNs();
    reconnectingLinks =
        new PacedQueue<>(
            loop,
            new PriorityQueue<>(Comparator.comparingLong(GatewayLink::getFrameCount).reversed()),
            MIN_RECONNECTS_PER_MS,
            MAX_RECONNECT_DELAY_MS,
            GatewayLink::connect);
    iterationEndTask = new DeferredTask(loop, () -> hasIterationTime = false);
  }

  /** Returns an equal list, of which successive sessions share one copy. */
  GatewayList shareGatewayList(GatewayList list) {
    if (!list.equals(gatewayList)) {
      gatewayList = list;
    }
    return gatewayList;
  }

  GatewayActivity getActivity(Endpoint.ClientPort gateway) {
    return activitiesByGateway.computeIfAbsent(gateway, key -> new GatewayActivity());
  }

  /**
   * Call before each call of a listener or callback. One iteration can deliver thousands, and a
   * slow listener would delay the tick and its heartbeats beyond the gateway's timeout.
   */
  void recordEvent() {
    if (--eventsUntilClockRead == 0) {
      flushDueHeartbeats();
    }
  }

  /** Counts a cancel-on-disconnect link that has been opened (1) or closed (-1). */
  void addMonitoredLinkCount(int change) {
    deliveries.addMonitoredLinkCount(change);
    eventsUntilClockRead = Math.min(eventsUntilClockRead, MONITORED_EVENTS_PER_CLOCK_READ);
  }

  /** Returns whether a {@link GatewayLink} may open a standby connection in this tick. */
  boolean tryAcquireStandbyPermit(boolean isUrgent) {
    if (openedStandbyCount >= (isUrgent ? MAX_URGENT_STANDBYS_PER_TICK : MAX_STANDBYS_PER_TICK)) {
      return false;
    }
    openedStandbyCount++;
    return true;
  }

  void finishTick() {
    openedStandbyCount = 0;
    activitiesByGateway.values().forEach(activity -> activity.receivedFrame = false);
  }

  /** Returns the time of this iteration's first call, which saves a clock read per request. */
  long getIterationTimeNs() {
    if (!hasIterationTime) {
      iterationEndTask.requestRun();
      hasIterationTime = true;
      iterationTimeNs = loop.getTimeNs();
    }
    return iterationTimeNs;
  }

  private void flushDueHeartbeats() {
    eventsUntilClockRead =
        deliveries.hasMonitoredLinks() ? MONITORED_EVENTS_PER_CLOCK_READ : EVENTS_PER_CLOCK_READ;
    long nowNs = loop.getTimeNs();
    if (nowNs - lastHeartbeatCheckNs > 2 * SessionGroup.TICK_NS) {
      lastHeartbeatCheckNs = nowNs;
      heartbeatFlusher.accept(nowNs);
    }
  }
}
