package com.rivanne.node.control;

import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.cluster.shard.PresenceUpdate.SessionEvent;
import com.rivanne.node.control.SessionPresence.SessionLogon;
import com.rivanne.transport.Connection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cancel-on-disconnect sessions that are connected through one gateway loop. They count only
 * while its link is open and pings. Owned by a matching loop.
 */
public final class LinkPresence {
  // 3 s, or 15 ping intervals.
  static final int MAX_SILENT_TICKS = 30;

  private final Map<Long, SessionLogon> logons = new LinkedHashMap<>();
  private final SessionPresence allLinks;
  private final Connection connection;
  private final GatewayClock gatewayClock = new GatewayClock();
  // Null until the first update.
  private @Nullable GatewayLoop source;
  private int silentTicks;
  private boolean closed;

  private record GatewayLoop(int nodeId, int loopIndex) {}

  LinkPresence(SessionPresence allLinks, Connection connection) {
    this.connection = connection;
    this.allLinks = allLinks;
  }

  public void applyUpdate(int gatewayId, PresenceUpdate update) {
    onPing();
    for (SessionEvent event : update.events()) {
      GracePeriod session = event.period();
      if (session.periodMs() != PresenceUpdate.DISCONNECTED) {
        long timeNs = gatewayClock.convertTimeNs(event.timeNs(), allLinks.getTimeNs());
        var logon = new SessionLogon(session.periodMs(), timeNs);
        logons.put(session.sessionId(), logon);
        allLinks.onConnect(session.sessionId(), logon);
      } else if (logons.remove(session.sessionId()) != null) {
        allLinks.onDisconnect(session.sessionId());
      }
    }
    if (source == null) {
      source = new GatewayLoop(gatewayId, update.loopIndex());
      allLinks.getLinksBefore(this).stream()
          .filter(link -> Objects.equals(link.source, source))
          .forEach(LinkPresence::onReplaced);
    }
  }

  /** Takes the time of the gateway's monotonic clock at which it sent a ping. */
  public void addClockSample(long gatewayTimeNs) {
    gatewayClock.addPing(gatewayTimeNs, allLinks.getTimeNs());
  }

  public void onPing() {
    boolean wasResponsive = isResponsive();
    silentTicks = 0;
    if (!wasResponsive) {
      logons.forEach(allLinks::onConnect);
    }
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
    return isResponsive() && logons.containsKey(sessionId);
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
    if (isResponsive() && ++silentTicks == MAX_SILENT_TICKS) {
      logons.keySet().forEach(allLinks::onDisconnect);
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
      logons.keySet().forEach(allLinks::onDisconnect);
    }
  }

  private boolean isResponsive() {
    return silentTicks < MAX_SILENT_TICKS;
  }
}
