package com.rivanne.node.ledger;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.Links;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.node.sealing.SettlementMessage.ShardStatus;
import com.rivanne.settlement.SealQuorum;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A ledger node's links to all matching loops. Seal reports show which loop has a shard. */
final class SettlementLinks {
  // A replica that trails another by more epochs counts as one that applies no seals.
  private static final int MAX_SEAL_LAG_EPOCHS = 20;
  private static final int OVERSUBSCRIBED_TICKS_PER_PROBE = 4;

  private final EventLoop loop;
  private final ClusterView view;
  private final Map<Endpoint.Service, SettlementLink> linksByEndpoint = new LinkedHashMap<>();
  // A cache of listReportingLinks, so that no report or health check visits every link.
  private final Map<Integer, List<SettlementLink>> linksByShard = new HashMap<>();
  private final int ticksPerProbe;
  private long tickCount;
  private ClusterConfig config;
  private List<SettlementLink> links = List.of();
  private Map<Integer, List<SettlementLink>> linksByNodeId = Map.of();
  private SettlementLink.@Nullable Listener listener;

  SettlementLinks(EventLoop loop, ClusterView view, boolean oversubscribed) {
    ticksPerProbe = oversubscribed ? OVERSUBSCRIBED_TICKS_PER_PROBE : 1;
    this.loop = loop;
    this.view = view;
    config = view.getConfig();
    updateLinks();
    loop.scheduleRepeating(ShardEpochs.EPOCH_DURATION_NS, this::onTick);
  }

  void attachListener(SettlementLink.Listener leader) {
    listener = leader;
    links.forEach(link -> link.attachListener(leader));
  }

  void detachListener() {
    listener = null;
    links.forEach(SettlementLink::detachListener);
  }

  int getShardCount() {
    return config.getShardCount();
  }

  Collection<SettlementLink> getAllLinks() {
    return links;
  }

  /** Returns the current reports of the replicas of {@code shard}, joining and leaving ones too. */
  SealQuorum collectReports(int shard) {
    List<SealQuorum.Vote> votes = new ArrayList<>();
    for (SettlementLink link : listReportingLinks(shard)) {
      link.collectVotes(shard, votes);
    }
    return new SealQuorum(votes);
  }

  /**
   * Selects a responsive replica that has reported {@code range} for {@code epoch}.
   *
   * @param previous the replica that was asked last, which is tried only after all others
   */
  @Nullable SettlementLink selectSource(
      long epoch, FillRange range, @Nullable SettlementLink previous) {
    int shard = range.shard();
    // Preferred leaders are spread evenly, and so is the netting then.
    int firstIndex =
        previous == null || !linksByNodeId.containsKey(previous.getNodeId())
            ? links.indexOf(getLinks(config.getReplicaNodeIds(shard).getFirst()).getFirst())
            : links.indexOf(getLinks(previous.getNodeId()).getLast()) + 1;
    SettlementLink overdueLink = null;
    for (int offset = 0; offset < links.size(); offset++) {
      SettlementLink link = links.get((firstIndex + offset) % links.size());
      if (link.hasDelta(epoch, range) && link.isResponsive()) {
        if (!link.isDeltaOverdue()) {
          return link;
        }
        overdueLink = Objects.requireNonNullElse(overdueLink, link);
      }
    }
    return overdueLink;
  }

  /** Returns the number of shards of whose voters a majority is reachable and applies seals. */
  int getReachableShardCount() {
    return (int) IntStream.range(0, getShardCount()).filter(this::hasReachableQuorum).count();
  }

  private void onTick() {
    if (view.getConfig().revision() > config.revision()) {
      config = view.getConfig();
      updateLinks();
    }
    boolean probeDue = tickCount++ % ticksPerProbe == 0;
    links.forEach(link -> link.onTick(probeDue));
  }

  private void updateLinks() {
    Links.updateLinks(
        linksByEndpoint,
        config.getNodes(Role.MATCHING),
        node -> node.listEndpoints(ServiceId.SETTLEMENT),
        this::openLink,
        SettlementLink::close);
    links = List.copyOf(linksByEndpoint.values());
    linksByShard.clear();
    linksByNodeId = links.stream().collect(Collectors.groupingBy(SettlementLink::getNodeId));
  }

  private SettlementLink openLink(Endpoint.Service endpoint) {
    SettlementLink link = new SettlementLink(loop, endpoint, linksByShard::remove);
    if (listener != null) {
      link.attachListener(listener);
    }
    return link;
  }

  private boolean hasReachableQuorum(int shard) {
    Map<Integer, ShardStatus> statusesByNodeId = new HashMap<>();
    long highestEpoch = 0;
    for (SettlementLink link : listReportingLinks(shard)) {
      ShardStatus status = link.findStatus(shard);
      if (status != null && link.isReachable()) {
        statusesByNodeId.put(link.getNodeId(), status);
        highestEpoch = Math.max(highestEpoch, status.sealedEpoch());
      }
    }
    long minEpoch = highestEpoch - MAX_SEAL_LAG_EPOCHS;
    return SealQuorum.isMajority(
        statusesByNodeId.entrySet().stream()
            .filter(entry -> entry.getValue().sealedEpoch() >= minEpoch)
            .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().voterIds())));
  }

  /** Returns the links that have ever had a status or a report of {@code shard}. */
  List<SettlementLink> listReportingLinks(int shard) {
    return linksByShard.computeIfAbsent(
        shard, _ -> links.stream().filter(link -> link.hasReported(shard)).toList());
  }

  private List<SettlementLink> getLinks(int nodeId) {
    return Objects.requireNonNull(linksByNodeId.get(nodeId));
  }
}
