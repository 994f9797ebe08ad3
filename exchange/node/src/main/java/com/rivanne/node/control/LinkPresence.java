package com.rivanne.node.control;

import com.rivanne.cluster.shard.PresenceUpdate;
import java.util.function.LongConsumer;
import org.agrona.collections.LongHashSet;

/**
 * The cancel-on-disconnect sessions that are connected through one gateway loop. They count only
 * while its link is open and pings. Owned by a matching loop.
 */
public final class LinkPresence {
  // 3 s, or 15 ping intervals.
  private static final int MAX_SILENT_TICKS = 30;

  private final LongHashSet sessionIds = new LongHashSet();
  private final LongConsumer disconnectListener;
  private int silentTicks;

  public LinkPresence(LongConsumer disconnectListener) {
    this.disconnectListener = disconnectListener;
  }

  public boolean isConnected(long sessionId) {
    return isResponsive() && sessionIds.contains(sessionId);
  }

  public void applyUpdate(PresenceUpdate update) {
    onPing();
    for (long sessionId : update.sessionIds()) {
      if (update.connected()) {
        sessionIds.add(sessionId);
      } else if (sessionIds.remove(sessionId)) {
        disconnectListener.accept(sessionId);
      }
    }
  }

  public void onPing() {
    silentTicks = 0;
  }

  public void onTick() {
    if (isResponsive() && ++silentTicks == MAX_SILENT_TICKS) {
      sessionIds.forEachLong(disconnectListener);
    }
  }

  public void onClose() {
    if (isResponsive()) {
      sessionIds.forEachLong(disconnectListener);
    }
  }

  private boolean isResponsive() {
    return silentTicks < MAX_SILENT_TICKS;
  }
}
