package com.rivanne.gateway.link;

import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.cluster.shard.PresenceUpdate.SessionEvent;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells every matching loop which cancel-on-disconnect sessions are connected here. Shard leaders,
 * not gateways, decide to cancel, so that it also happens when a gateway crashes. Loop-owned.
 */
public final class PresencePublisher {
  private final EventLoop loop;
  private final int loopIndex;
  private final Collection<MatchingLink> links;
  private final Map<Long, Integer> connectionCounts = new LinkedHashMap<>();
  private final Map<Long, SessionEvent> latestLogons = new LinkedHashMap<>();

  public PresencePublisher(EventLoop loop, int loopIndex, Collection<MatchingLink> links) {
    this.loop = loop;
    this.loopIndex = loopIndex;
    this.links = links;
  }

  public void addConnection(long sessionId, long gracePeriodMs) {
    SessionEvent logon = createEvent(sessionId, gracePeriodMs);
    connectionCounts.merge(sessionId, 1, Integer::sum);
    latestLogons.put(sessionId, logon);
    broadcastUpdate(logon);
  }

  public void removeConnection(long sessionId) {
    if (connectionCounts.merge(sessionId, -1, Integer::sum) == 0) {
      connectionCounts.remove(sessionId);
      latestLogons.remove(sessionId);
      broadcastUpdate(createEvent(sessionId, PresenceUpdate.DISCONNECTED));
    }
  }

  /** Keeps {@code logon} for new links, because its own connection may close before they open. */
  public void onLaterLogon(SessionEvent logon) {
    latestLogons.computeIfPresent(
        logon.period().sessionId(),
        (_, known) -> logon.timeNs() - known.timeNs() > 0 ? logon : known);
  }

  public void onLinkOpen(Connection connection) {
    new PresenceUpdate(loopIndex, List.copyOf(latestLogons.values())).send(connection);
  }

  private SessionEvent createEvent(long sessionId, long periodMs) {
    return new SessionEvent(new GracePeriod(sessionId, periodMs), loop.getTimeNs());
  }

  private void broadcastUpdate(SessionEvent event) {
    var update = new PresenceUpdate(loopIndex, List.of(event));
    for (MatchingLink link : links) {
      Connection connection = link.getConnection();
      if (connection != null) {
        update.send(connection);
      }
    }
  }
}
