package com.rivanne.node.control;

import com.rivanne.cluster.shard.PresenceBarrier;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.cluster.shard.PresenceUpdate.SessionEvent;
import com.rivanne.cluster.shard.PresenceUpdate.State;
import com.rivanne.transport.OffloadableConnection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The cancel-on-disconnect sessions that are connected through one gateway loop. They count only
 * while its link is open and delivers frames. After a gap in the pings they are unconfirmed,
 * because their disconnects may still be unread. Owned by a matching loop.
 */
public final class LinkPresence {
  // 3 s, or 15 ping intervals.
  static final int MAX_SILENT_TICKS = 30;

  private static final long MAX_SILENCE_NS =
      MAX_SILENT_TICKS * SessionPresence.TICK_INTERVAL.toNanos();
  private static final int MAX_TICKS_SINCE_RECENT_FRAME = 10;
  // The first ping can be old, or precede the closes that a resumed gateway has yet to read.
  private static final int PINGS_PER_CONFIRMATION = 3;

  // By session ID, and by this loop's clock.
  private final Map<Long, Long> logonTimesNs = new LinkedHashMap<>();
  private final Set<Long> unconfirmedIds = new HashSet<>();
  // The unconfirmed sessions that only an event of the gateway can confirm, and no ping.
  private final Set<Long> idsAwaitingEvent = new HashSet<>();
  private final SessionPresence allLinks;
  private final OffloadableConnection connection;
  private final GatewayClock gatewayClock = new GatewayClock();
  // Null until the first update.
  private @Nullable GatewayLoop source;
  // The ticks since the last frame in which the socket was read.
  private int silentTicks;
  // The tick at whose start the pending check of the socket began.
  private long readCheckTick;
  private long drainedTick;
  // When the gateway sent its latest ping, by this loop's clock.
  private long pingTimeNs;
  private long pingCountSinceGap;
  private boolean closed;
  private boolean closedLocally;

  record GatewayLoop(int nodeId, int loopIndex) {}

  LinkPresence(SessionPresence allLinks, OffloadableConnection connection) {
    this.connection = connection;
    this.allLinks = allLinks;
    pingTimeNs = allLinks.getTimeNs();
  }

  /** Call for every frame, since a ping can wait behind a backlog of others. */
  public void onFrame() {
    silentTicks = 0;
  }

  public void applyUpdate(int gatewayId, PresenceUpdate update) {
    var sender = new GatewayLoop(gatewayId, update.loopIndex());
    // A link starts with the recent dismissals, which an earlier link has reported too.
    boolean skipsDismissals =
        source == null && !allLinks.addLinkedLoop(sender, update.startTimeNs());
    for (SessionEvent event : update.events()) {
      long sessionId = event.sessionId();
      long timeNs = gatewayClock.convertTimeNs(event.timeNs(), allLinks.getTimeNs());
      switch (event.state()) {
        case CONNECTED -> addSession(sessionId, timeNs);
        case UNCONFIRMED -> addUnconfirmedSession(sessionId, timeNs);
        case PROVISIONAL -> addProvisionalSession(sessionId, timeNs);
        case DISMISSED, DISMISSED_BY_RELAY -> {
          if (!skipsDismissals) {
            allLinks.onDismissal(sessionId, event.state() == State.DISMISSED_BY_RELAY);
          }
        }
        case DISCONNECTED -> removeSession(sessionId, timeNs);
        case DISCONNECTED_EARLIER -> {
          boolean wasConnected = isConnected(sessionId);
          removeSession(sessionId, timeNs);
          if (wasConnected) {
            allLinks.backdatePeriods(sessionId);
          }
        }
      }
    }
    if (source == null) {
      source = sender;
      allLinks.getLinksBefore(this).stream()
          .filter(link -> link.hasSource(sender))
          .forEach(LinkPresence::onReplaced);
    }
  }

  public void onBarrierEcho(PresenceBarrier barrier) {
    drainedTick = Math.max(drainedTick, barrier.tick());
    allLinks.onBarrierEcho();
  }

  /** Takes the time of the gateway's monotonic clock at which it sent the ping. */
  public void onTimedPing(long gatewayTimeNs) {
    long nowNs = allLinks.getTimeNs();
    gatewayClock.addPing(gatewayTimeNs, nowNs);
    recordPing(gatewayClock.convertTimeNs(gatewayTimeNs, nowNs));
  }

  public void onPing() {
    recordPing(allLinks.getTimeNs());
  }

  public void onClose(boolean closedLocally) {
    closed = true;
    this.closedLocally = closedLocally;
    // This node closes a link whose gateway does not answer, which says nothing of the clients.
    if (!closedLocally) {
      if (source != null && hasRecentFrame()) {
        allLinks.setGatewayExited(getGatewayId(), /* exited= */ true);
      }
      disconnectSessions();
    } else if (source != null && isResponsive()) {
      allLinks.expectLink(source);
    }
  }

  int getGatewayId() {
    return connection.getPeerNodeId();
  }

  boolean hasSource(GatewayLoop gatewayLoop) {
    return gatewayLoop.equals(source);
  }

  boolean hasRecentFrame() {
    return silentTicks < MAX_TICKS_SINCE_RECENT_FRAME;
  }

  boolean isClosed() {
    return closed;
  }

  boolean hasEnded() {
    return closed && !isResponsive();
  }

  boolean isConnected(long sessionId) {
    return mayBeConnected(sessionId) && !unconfirmedIds.contains(sessionId);
  }

  boolean mayBeConnected(long sessionId) {
    return isResponsive() && logonTimesNs.containsKey(sessionId);
  }

  /** Returns the latest tick before which no logon can still wait in this link's input. */
  long getDrainedTick() {
    return closed || !isResponsive() ? allLinks.getTick() : drainedTick;
  }

  void sendBarrier(PresenceBarrier barrier) {
    if (!closed && isResponsive()) {
      barrier.send(connection);
    }
  }

  /** Call before the tick of {@link SessionPresence} advances. */
  void onTick() {
    if (!isResponsive()) {
      return;
    }
    // Silence is evidence only while a frame could have arrived: on this socket or, if this node
    // has closed it, from any gateway.
    boolean awaitsAnyLink = closedLocally && !logonTimesNs.isEmpty() && !allLinks.hasOpenLink();
    if (!awaitsAnyLink && connection.checkReadProgress()) {
      if (silentTicks++ > 0) {
        // The socket has been empty since the check began, so a silent gateway need not echo.
        drainedTick = Math.max(drainedTick, readCheckTick);
      }
      readCheckTick = allLinks.getTick() + 1;
    }
    // The time also covers a pause of this loop, in which no tick is counted.
    if (!isResponsive() || allLinks.getTimeNs() - pingTimeNs > MAX_SILENCE_NS) {
      markSessionsUnconfirmed();
    }
    if (!isResponsive()) {
      restartPeriodsAwaitingEvent();
      logonTimesNs.keySet().forEach(allLinks::onUnconfirmedDisconnect);
    }
  }

  private void addSession(long sessionId, long logonTimeNs) {
    logonTimesNs.put(sessionId, logonTimeNs);
    idsAwaitingEvent.remove(sessionId);
    unconfirmedIds.remove(sessionId);
    allLinks.clearDismissal(sessionId);
    allLinks.onConnect(sessionId);
  }

  private void addUnconfirmedSession(long sessionId, long logonTimeNs) {
    if (!unconfirmedIds.contains(sessionId)) {
      allLinks.recordConnectionEnd(sessionId, logonTimeNs);
    }
    addProvisionalSession(sessionId, logonTimeNs);
  }

  private void addProvisionalSession(long sessionId, long logonTimeNs) {
    logonTimesNs.put(sessionId, logonTimeNs);
    idsAwaitingEvent.add(sessionId);
    unconfirmedIds.add(sessionId);
    allLinks.onConnect(sessionId);
  }

  private void removeSession(long sessionId, long timeNs) {
    idsAwaitingEvent.remove(sessionId);
    if (logonTimesNs.remove(sessionId) != null) {
      reportDisconnect(sessionId, timeNs);
    }
  }

  private void recordPing(long timeNs) {
    pingTimeNs = timeNs;
    allLinks.setGatewayExited(getGatewayId(), /* exited= */ false);
    if (++pingCountSinceGap == PINGS_PER_CONFIRMATION) {
      for (long sessionId : logonTimesNs.keySet()) {
        if (!idsAwaitingEvent.contains(sessionId) && unconfirmedIds.remove(sessionId)) {
          allLinks.onConnect(sessionId);
        }
      }
    }
  }

  private void markSessionsUnconfirmed() {
    pingCountSinceGap = 0;
    // A loop that was paused has not observed the silence after which a period starts.
    long timeNs = allLinks.wasPausedRecently() ? pingTimeNs : allLinks.getTimeNs();
    logonTimesNs.forEach(
        (sessionId, logonTimeNs) -> {
          if (unconfirmedIds.add(sessionId)) {
            allLinks.recordConnectionEnd(
                sessionId, SessionPresence.selectLaterTimeNs(timeNs, logonTimeNs));
          }
        });
  }

  private void reportDisconnect(long sessionId, long timeNs) {
    if (unconfirmedIds.remove(sessionId)) {
      allLinks.onUnconfirmedDisconnect(sessionId);
    } else {
      allLinks.onDisconnect(sessionId, timeNs);
    }
  }

  /** The gateway loop has reported its sessions on a later link. */
  private void onReplaced() {
    if (closed) {
      disconnectSessions();
    }
  }

  private void disconnectSessions() {
    // A loop that was paused cannot date the close, so it treats the link as silent.
    if (isResponsive() && !allLinks.wasPausedRecently()) {
      silentTicks = MAX_SILENT_TICKS;
      restartPeriodsAwaitingEvent();
      long nowNs = allLinks.getTimeNs();
      logonTimesNs.keySet().forEach(sessionId -> reportDisconnect(sessionId, nowNs));
    }
  }

  /**
   * Call when the link is lost. Its gateway had resumed with these connections and can no longer
   * report which clients were alive, so each session gets a whole period for its failover.
   */
  private void restartPeriodsAwaitingEvent() {
    idsAwaitingEvent.forEach(sessionId -> allLinks.onDisconnect(sessionId, allLinks.getTimeNs()));
  }

  private boolean isResponsive() {
    return silentTicks < MAX_SILENT_TICKS;
  }
}
