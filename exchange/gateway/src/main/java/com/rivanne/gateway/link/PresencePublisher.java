package com.rivanne.gateway.link;

import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tells every matching loop which cancel-on-disconnect sessions are connected here. Shard leaders,
 * not gateways, decide to cancel, so that it also happens when a gateway crashes. Loop-owned.
 */
public final class PresencePublisher {
  private final EventLoop loop;
  private final Collection<MatchingLink> links;
  private final Map<Long, Integer> connectionCounts = new LinkedHashMap<>();
  private final Map<Long, TimedLogon> latestLogons = new LinkedHashMap<>();

  private record TimedLogon(GracePeriod period, long timeNs) {}

  public PresencePublisher(EventLoop loop, Collection<MatchingLink> links) {
    this.loop = loop;
    this.links = links;
  }

  public void addConnection(long sessionId, long gracePeriodMs) {
    var period = new GracePeriod(sessionId, gracePeriodMs);
    connectionCounts.merge(sessionId, 1, Integer::sum);
    latestLogons.put(sessionId, new TimedLogon(period, loop.getTimeNs()));
    broadcastUpdate(period);
  }

  public void removeConnection(long sessionId) {
    if (connectionCounts.merge(sessionId, -1, Integer::sum) == 0) {
      connectionCounts.remove(sessionId);
      latestLogons.remove(sessionId);
      broadcastUpdate(new GracePeriod(sessionId, PresenceUpdate.DISCONNECTED));
    }
  }

  public void onLinkOpen(Connection connection) {
    if (!connectionCounts.isEmpty()) {
      long nowNs = loop.getTimeNs();
      Collection<TimedLogon> logons = latestLogons.values();
      new PresenceUpdate(
              logons.stream().map(TimedLogon::period).toList(),
              logons.stream()
                  .map(logon -> TimeUnit.NANOSECONDS.toMillis(nowNs - logon.timeNs()))
                  .toList())
          .send(connection);
    }
  }

  private void broadcastUpdate(GracePeriod period) {
    var update = new PresenceUpdate(List.of(period));
    for (MatchingLink link : links) {
      Connection connection = link.getConnection();
      if (connection != null) {
        update.send(connection);
      }
    }
  }
}
