package com.rivanne.node.control;

import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.node.control.SessionPresence.SessionLogon;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The cancel-on-disconnect sessions that are connected through one gateway loop. They count only
 * while its link is open and pings. Owned by a matching loop.
 */
public final class LinkPresence {
  // 3 s, or 15 ping intervals.
  static final int MAX_SILENT_TICKS = 30;

  private final Map<Long, SessionLogon> logons = new LinkedHashMap<>();
  private final SessionPresence allLinks;
  private int silentTicks;
  private boolean closed;

  LinkPresence(SessionPresence allLinks) {
    this.allLinks = allLinks;
  }

  public void applyUpdate(PresenceUpdate update) {
    onPing();
    for (int index = 0; index < update.sessions().size(); index++) {
      GracePeriod session = update.sessions().get(index);
      if (session.periodMs() != PresenceUpdate.DISCONNECTED) {
        SessionLogon logon = allLinks.createLogon(session.periodMs(), update.getLogonAgeMs(index));
        logons.put(session.sessionId(), logon);
        allLinks.onConnect(session.sessionId(), logon);
      } else if (logons.remove(session.sessionId()) != null) {
        allLinks.onDisconnect(session.sessionId());
      }
    }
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
    if (isResponsive() && !closedLocally && !allLinks.wasPausedRecently()) {
      silentTicks = MAX_SILENT_TICKS;
      logons.keySet().forEach(allLinks::onDisconnect);
    }
  }

  boolean hasEnded() {
    return closed && !isResponsive();
  }

  boolean isConnected(long sessionId) {
    return isResponsive() && logons.containsKey(sessionId);
  }

  /** Keeps a session's latest logon while this link is silent, in case it resumes. */
  void replaceLogon(long sessionId, SessionLogon logon) {
    logons.replace(sessionId, logon);
  }

  void onTick() {
    if (isResponsive() && ++silentTicks == MAX_SILENT_TICKS) {
      logons.keySet().forEach(allLinks::onDisconnect);
    }
  }

  private boolean isResponsive() {
    return silentTicks < MAX_SILENT_TICKS;
  }
}
