package com.rivanne.client;

import com.rivanne.transport.Connection;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Times the heartbeats of a {@link GatewayLink}, numbers them over all its connections, and
 * measures the round trip of one at a time. Owned by the session's event loop.
 */
final class Heartbeats {
  // A longer round trip counts as this, so that a long backlog does not delay its own detection.
  private static final long MAX_ROUND_TRIP_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);
  // A gateway drops a cancel-on-disconnect session after 3 s of silence.
  private static final long MAX_MONITORED_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int COUNT_PER_TIMEOUT = 4;
  // Most of a venue's sessions have no pending request, and each heartbeat costs two writes.
  private static final int IDLE_COUNT_PER_TIMEOUT = 2;

  /** The time of the logon or of the last timed heartbeat. */
  long sentAtNs;

  /** Any frame shows that the gateway is alive, so only a quiet link needs frequent heartbeats. */
  long idleSinceNs;

  private final EventLoop loop;
  private final DeferredTask clockStarter;
  private long sentCount;
  private long answeredCount;
  // Null unless a heartbeat is being measured.
  private @Nullable GatewayActivity measuredGateway;
  private long measuredNumber;
  private long measurementStartNs;

  Heartbeats(EventLoop loop) {
    this.loop = loop;
    clockStarter = new DeferredTask(loop, this::startClock);
  }

  /** Returns whether the gateway needs a heartbeat to keep the session. */
  boolean isDueForGateway(long nowNs, boolean monitored) {
    return nowNs - sentAtNs >= (monitored ? MAX_MONITORED_INTERVAL_NS : MAX_INTERVAL_NS);
  }

  /** Returns whether the session needs a heartbeat to notice a silence of {@code timeoutNs}. */
  boolean isDueForSession(long nowNs, long timeoutNs, boolean isActive) {
    return nowNs - idleSinceNs
        >= timeoutNs / (isActive ? COUNT_PER_TIMEOUT : IDLE_COUNT_PER_TIMEOUT);
  }

  void restartIntervals(long nowNs) {
    sentAtNs = nowNs;
    idleSinceNs = nowNs;
  }

  /** Returns the number of the heartbeat that {@code connection} will write. */
  long recordSent(Connection connection, GatewayActivity gateway) {
    sentCount++;
    if (measuredGateway == null) {
      measuredGateway = gateway;
      measuredNumber = sentCount;
      startClock();
      gateway.lastMeasurementStartNs = measurementStartNs;
      // The wait for this connection's turn to write is not the gateway's delay.
      clockStarter.requestRunBeforeWrite(connection);
    }
    return sentCount;
  }

  void recordAnswer() {
    answeredCount++;
    updateMeasurement(loop.getTimeNs(), /* isReading= */ true);
  }

  /**
   * Ends the measurement if its heartbeat has been answered or is overdue, and discards it if the
   * session does not read, which is not the gateway's delay.
   */
  void updateMeasurement(long nowNs, boolean isReading) {
    if (!isReading) {
      measuredGateway = null;
    }
    boolean isOverdue = nowNs - measurementStartNs >= MAX_ROUND_TRIP_NS;
    if (measuredGateway != null && (isAnswered(measuredNumber) || isOverdue)) {
      measuredGateway.recordAnswer(measurementStartNs, nowNs);
      measuredGateway = null;
    }
  }

  /** The heartbeats of a closed connection count as answered. */
  void onDisconnect() {
    answeredCount = sentCount;
    measuredGateway = null;
  }

  long getSentCount() {
    return sentCount;
  }

  boolean isAnswered(long heartbeatNumber) {
    return answeredCount >= heartbeatNumber;
  }

  boolean isMeasuring() {
    return measuredGateway != null;
  }

  private void startClock() {
    measurementStartNs = loop.getTimeNs();
  }
}
