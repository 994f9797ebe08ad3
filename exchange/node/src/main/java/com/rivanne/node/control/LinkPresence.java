package com.rivanne.node.control;

import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.cluster.shard.PresenceUpdate;
import org.agrona.collections.Long2LongHashMap;

/**
 * The cancel-on-disconnect sessions that are connected through one gateway loop. They count only
 * while its link is open and pings. Owned by a matching loop.
 */
public final class LinkPresence {
  // 3 s, or 15 ping intervals.
  static final int MAX_SILENT_TICKS = 30;

  private final Long2LongHashMap gracePeriodsMs = new Long2LongHashMap(0);
  private final SessionPresence allLinks;
  private int silentTicks;
  private boolean closed;

  LinkPresence(SessionPresence allLinks) {
    this.allLinks = allLinks;
  }

  public void applyUpdate(PresenceUpdate update) {
    onPing();
    for (GracePeriod session : update.sessions()) {
      if (session.periodMs() != PresenceUpdate.DISCONNECTED) {
        gracePeriodsMs.put(session.sessionId(), session.periodMs());
        allLinks.onLogon(session);
      } else if (gracePeriodsMs.containsKey(session.sessionId())) {
        allLinks.onDisconnect(session.sessionId(), gracePeriodsMs.remove(session.sessionId()));
      }
    }
  }

  public void onPing() {
    boolean wasResponsive = isResponsive();
    silentTicks = 0;
    if (!wasResponsive) {
      gracePeriodsMs.forEachLong((sessionId, _) -> allLinks.onConnect(sessionId));
    }
  }

  public void onClose() {
    closed = true;
    // A gateway replaces the link of a node that does not answer, which says nothing of its
    // clients.
    if (isResponsive() && !allLinks.wasPausedRecently()) {
      silentTicks = MAX_SILENT_TICKS;
      gracePeriodsMs.forEachLong(allLinks::onDisconnect);
    }
  }

  boolean hasEnded() {
    return closed && !isResponsive();
  }

  /** Returns the grace period of a session, or 0 if it is not connected through this link. */
  long getGracePeriodMs(long sessionId) {
    return isResponsive() ? gracePeriodsMs.get(sessionId) : 0;
  }

  void replaceGracePeriod(GracePeriod session) {
    gracePeriodsMs.replace(session.sessionId(), session.periodMs());
  }

  void onTick() {
    if (isResponsive() && ++silentTicks == MAX_SILENT_TICKS) {
      gracePeriodsMs.forEachLong(allLinks::onDisconnect);
    }
  }

  private boolean isResponsive() {
    return silentTicks < MAX_SILENT_TICKS;
  }
}
