package com.rivanne.node.ledger;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A ledger node's links to all matching loops that host a shard. */
final class MatchingLinks {
  private final Map<Endpoint, MatchingLink> linksByEndpoint = new LinkedHashMap<>();
  private final List<List<MatchingLink>> linksByShard = new ArrayList<>();

  MatchingLinks(EventLoop loop, ClusterConfig config) {
    for (int shard = 0; shard < config.getShardCount(); shard++) {
      List<MatchingLink> replicaLinks = new ArrayList<>();
      for (int nodeId : config.getReplicaNodeIds(shard)) {
        replicaLinks.add(
            linksByEndpoint.computeIfAbsent(
                config.getEndpoint(nodeId, shard, ServiceId.SETTLEMENT),
                endpoint -> new MatchingLink(loop, endpoint)));
      }
      linksByShard.add(replicaLinks);
    }
  }

  int getShardCount() {
    return linksByShard.size();
  }

  Collection<MatchingLink> getAllLinks() {
    return linksByEndpoint.values();
  }

  /**
   * Selects a responsive replica that has the delta of {@code shard} for {@code epoch}.
   *
   * @param previous the replica that was asked last, which is tried only after all others
   */
  @Nullable MatchingLink selectSource(int shard, long epoch, @Nullable MatchingLink previous) {
    List<MatchingLink> replicaLinks = linksByShard.get(shard);
    int firstIndex = replicaLinks.indexOf(previous) + 1;
    for (int offset = 0; offset < replicaLinks.size(); offset++) {
      MatchingLink link = replicaLinks.get((firstIndex + offset) % replicaLinks.size());
      if (link.isResponsive() && link.hasSealed(shard, epoch)) {
        return link;
      }
    }
    return null;
  }

  /** Returns whether a majority of every shard's replicas is responsive. */
  boolean reachesEveryShard() {
    return linksByShard.stream()
        .allMatch(
            links -> 2 * links.stream().filter(MatchingLink::isResponsive).count() > links.size());
  }
}
