package com.rivanne.gateway.link;

import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.transport.Connection;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells every matching loop which cancel-on-disconnect sessions are connected here. Shard leaders,
 * not gateways, decide to cancel, so that it also happens when a gateway crashes. Loop-owned.
 */
public final class PresencePublisher {
  private final Collection<MatchingLink> links;
  private final Map<Long, Integer> connectionCounts = new LinkedHashMap<>();
  // Of each session's latest logon.
  private final Map<Long, GracePeriod> gracePeriods = new LinkedHashMap<>();

  public PresencePublisher(Collection<MatchingLink> links) {
    this.links = links;
  }

  public void addConnection(long sessionId, long gracePeriodMs) {
    var period = new GracePeriod(sessionId, gracePeriodMs);
    connectionCounts.merge(sessionId, 1, Integer::sum);
    gracePeriods.put(sessionId, period);
    broadcastUpdate(period);
  }

  public void removeConnection(long sessionId) {
    if (connectionCounts.merge(sessionId, -1, Integer::sum) == 0) {
      connectionCounts.remove(sessionId);
      gracePeriods.remove(sessionId);
      broadcastUpdate(new GracePeriod(sessionId, PresenceUpdate.DISCONNECTED));
    }
  }

  public void onLinkOpen(Connection connection) {
    if (!connectionCounts.isEmpty()) {
      new PresenceUpdate(List.copyOf(gracePeriods.values())).send(connection);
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
