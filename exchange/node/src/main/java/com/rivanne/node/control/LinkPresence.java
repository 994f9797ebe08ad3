package com.rivanne.node.control;

import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.cluster.shard.PresenceUpdate.SessionEvent;
import com.rivanne.node.control.SessionPresence.SessionLogon;
import com.rivanne.transport.Connection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The cancel-on-disconnect sessions that are connected through one gateway loop. They count only
 * while its link is open and pings. After a gap in the pings they are unconfirmed, because their
 * disconnects may still be unread. Owned by a matching loop.
 */
public final class LinkPresence {
  // 3 s, or 15 ping intervals.
  static final int MAX_SILENT_TICKS = 30;

  private static final long MAX_SILENCE_NS =
      MAX_SILENT_TICKS * SessionPresence.TICK_INTERVAL.toNanos();
  // The first ping can be old, or precede the closes that a resumed gateway has yet to read.
  private static final int PINGS_PER_CONFIRMATION = 3;

  private final Map<Long, SessionLogon> logons = new LinkedHashMap<>();
  private final Set<Long> unconfirmedIds = new HashSet<>();
  // The unconfirmed sessions that only an event of the gateway can confirm, and no ping.
  private final Set<Long> idsAwaitingEvent = new HashSet<>();
  private final Map<Long, SessionLogon> closedLogons = new HashMap<>();
  private final SessionPresence allLinks;
  private final Connection connection;
  private final GatewayClock gatewayClock = new GatewayClock();
  // Null until the first update.
  private @Nullable GatewayLoop source;
  private int silentTicks;
  // When the gateway sent its latest ping, by this loop's clock.
  private long pingTimeNs;
  private long pingCountSinceGap;
  private boolean closed;

  private record GatewayLoop(int nodeId, int loopIndex) {}

  LinkPresence(SessionPresence allLinks, Connection connection) {
    this.connection = connection;
    this.allLinks = allLinks;
    pingTimeNs = allLinks.getTimeNs();
  }

  public void applyUpdate(int gatewayId, PresenceUpdate update) {
    silentTicks = 0;
    for (SessionEvent event : update.events()) {
      GracePeriod session = event.period();
      SessionLogon logon = convertEvent(event);
      idsAwaitingEvent.remove(session.sessionId());
      if (session.periodMs() == PresenceUpdate.DISCONNECTED) {
        removeSession(session.sessionId(), logon.timeNs());
      } else {
        logons.put(session.sessionId(), logon);
        unconfirmedIds.remove(session.sessionId());
        allLinks.onConnect(session.sessionId(), logon);
      }
    }
    update.unconfirmedLogons().forEach(this::addUnconfirmedLogon);
    update.closedLogons().forEach(this::addClosedLogon);
    if (source == null) {
      source = new GatewayLoop(gatewayId, update.loopIndex());
      allLinks.getLinksBefore(this).stream()
          .filter(link -> Objects.equals(link.source, source))
          .forEach(LinkPresence::onReplaced);
    }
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
    // Either end closes a link whose peer does not answer, which says nothing of the clients.
    if (!closedLocally) {
      disconnectSessions();
    }
  }

  boolean hasEnded() {
    return closed && !isResponsive();
  }

  boolean isConnected(long sessionId) {
    return mayBeConnected(sessionId) && !unconfirmedIds.contains(sessionId);
  }

  boolean mayBeConnected(long sessionId) {
    return isResponsive() && logons.containsKey(sessionId);
  }

  @Nullable SessionLogon findClosedLogon(long sessionId) {
    return closedLogons.get(sessionId);
  }

  long getPeriodMs(long sessionId) {
    return Objects.requireNonNull(logons.get(sessionId)).periodMs();
  }

  /**
   * Keeps a session's latest logon while this link is silent, in case it resumes. Sends a changed
   * period to the gateway, which repeats it to nodes that restart.
   */
  void replaceLogon(long sessionId, SessionLogon logon) {
    SessionLogon previous = logons.replace(sessionId, logon);
    if (previous != null && previous.periodMs() != logon.periodMs() && !closed) {
      var period = new GracePeriod(sessionId, logon.periodMs());
      new SessionEvent(period, gatewayClock.convertToGatewayTimeNs(logon.timeNs()))
          .sendAsLaterLogon(connection);
    }
  }

  void onTick() {
    if (!isResponsive()) {
      return;
    }
    silentTicks++;
    // The time also covers a pause of this loop, in which no tick is counted.
    if (!isResponsive() || allLinks.getTimeNs() - pingTimeNs > MAX_SILENCE_NS) {
      markSessionsUnconfirmed();
    }
    if (!isResponsive()) {
      restartPeriodsAwaitingEvent();
      logons.forEach(allLinks::onUnconfirmedDisconnect);
    }
  }

  private SessionLogon convertEvent(SessionEvent event) {
    return new SessionLogon(
        event.period().periodMs(),
        gatewayClock.convertTimeNs(event.timeNs(), allLinks.getTimeNs()));
  }

  private void addUnconfirmedLogon(SessionEvent event) {
    long sessionId = event.period().sessionId();
    SessionLogon logon = convertEvent(event);
    logons.put(sessionId, logon);
    idsAwaitingEvent.add(sessionId);
    if (unconfirmedIds.add(sessionId)) {
      allLinks.recordConnectionEnd(sessionId, logon, logon.timeNs());
    }
    allLinks.onConnect(sessionId, logon);
  }

  private void addClosedLogon(SessionEvent event) {
    long sessionId = event.period().sessionId();
    SessionLogon logon = convertEvent(event);
    closedLogons.put(sessionId, logon);
    if (allLinks.mayBeConnected(sessionId)) {
      allLinks.onConnect(sessionId, logon);
    }
  }

  private void recordPing(long timeNs) {
    silentTicks = 0;
    pingTimeNs = timeNs;
    if (++pingCountSinceGap == PINGS_PER_CONFIRMATION) {
      logons.forEach(
          (sessionId, logon) -> {
            if (!idsAwaitingEvent.contains(sessionId) && unconfirmedIds.remove(sessionId)) {
              allLinks.onConnect(sessionId, logon);
            }
          });
    }
  }

  private void markSessionsUnconfirmed() {
    pingCountSinceGap = 0;
    // A loop that was paused has not observed the silence after which a period starts.
    long timeNs = allLinks.wasPausedRecently() ? pingTimeNs : allLinks.getTimeNs();
    logons.forEach(
        (sessionId, logon) -> {
          if (unconfirmedIds.add(sessionId)) {
            allLinks.recordConnectionEnd(sessionId, logon, timeNs);
          }
        });
  }

  private void removeSession(long sessionId, long timeNs) {
    SessionLogon logon = logons.remove(sessionId);
    if (logon != null) {
      reportDisconnect(sessionId, logon, timeNs);
    }
  }

  private void reportDisconnect(long sessionId, SessionLogon logon, long timeNs) {
    if (unconfirmedIds.remove(sessionId)) {
      allLinks.onUnconfirmedDisconnect(sessionId, logon);
    } else {
      allLinks.onDisconnect(sessionId, logon, timeNs);
    }
  }

  /** The gateway loop has reported its sessions on a later link. */
  private void onReplaced() {
    if (closed) {
      disconnectSessions();
    }
  }

  private void disconnectSessions() {
    // After a pause, a session may have moved to a gateway loop whose new link is not yet open.
    if (isResponsive() && !allLinks.wasPausedRecently()) {
      silentTicks = MAX_SILENT_TICKS;
      restartPeriodsAwaitingEvent();
      long nowNs = allLinks.getTimeNs();
      logons.forEach((sessionId, logon) -> reportDisconnect(sessionId, logon, nowNs));
    }
  }

  /**
   * Call when the link is lost. Its gateway had resumed with these connections and can no longer
   * report which clients were alive, so each session gets a whole period for its failover.
   */
  private void restartPeriodsAwaitingEvent() {
    logons.forEach(
        (sessionId, logon) -> {
          if (idsAwaitingEvent.contains(sessionId)) {
            allLinks.onDisconnect(sessionId, logon, allLinks.getTimeNs());
          }
        });
  }

  private boolean isResponsive() {
    return silentTicks < MAX_SILENT_TICKS;
  }
}
