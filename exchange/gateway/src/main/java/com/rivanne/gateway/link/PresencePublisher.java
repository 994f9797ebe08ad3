package com.rivanne.gateway.link;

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

  public PresencePublisher(Collection<MatchingLink> links) {
    this.links = links;
  }

  public void addConnection(long sessionId) {
    if (connectionCounts.merge(sessionId, 1, Integer::sum) == 1) {
      broadcastUpdate(new PresenceUpdate(true, List.of(sessionId)));
    }
  }

  public void removeConnection(long sessionId) {
    if (connectionCounts.merge(sessionId, -1, Integer::sum) == 0) {
      connectionCounts.remove(sessionId);
      broadcastUpdate(new PresenceUpdate(false, List.of(sessionId)));
    }
  }

  public void onLinkOpen(Connection connection) {
    if (!connectionCounts.isEmpty()) {
      new PresenceUpdate(true, List.copyOf(connectionCounts.keySet())).send(connection);
    }
  }

  private void broadcastUpdate(PresenceUpdate update) {
    for (MatchingLink link : links) {
      Connection connection = link.getConnection();
      if (connection != null) {
        update.send(connection);
      }
    }
  }
}
