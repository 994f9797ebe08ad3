package com.rivanne.operator.status;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.operator.OperatorSession;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Collects the report of one running node. After its start, a matching node is also compared with
 * its peers, which know the shards that it has lost with its disk. Thread-safe.
 */
public final class ReadinessCollector {
  // Below the usual timeout of a readiness probe, which a dead peer must not fail.
  private static final Duration PEER_TIMEOUT = Duration.ofMillis(500);

  private final NodeConfig node;
  private final OperatorSession session;
  private final Duration timeout;
  // A process loses no replica while it runs, so one complete comparison suffices.
  private volatile boolean hasAllVotingReplicas;

  public ReadinessCollector(NodeConfig node, OperatorSession session, Duration timeout) {
    this.node = node;
    this.session = session;
    this.timeout = timeout;
    hasAllVotingReplicas = node.role() != Role.MATCHING;
  }

  public CompletableFuture<NodeReport> collectReport() {
    return new StatusCollector(session, timeout)
        .sendRequests(List.of(node), StatusRequest.GET_STATUS)
        .thenApply(List::getFirst)
        .thenCompose(
            own ->
                hasAllVotingReplicas || own.getState() != NodeReport.State.UP
                    ? CompletableFuture.completedFuture(own)
                    : compareWithPeers(own));
  }

  private CompletableFuture<NodeReport> compareWithPeers(NodeReport own) {
    ClusterConfig config = session.getConfig();
    List<NodeConfig> peers =
        config.getNodes(Role.MATCHING).stream().filter(peer -> peer.id() != node.id()).toList();
    return new StatusCollector(session, PEER_TIMEOUT)
        .sendRequests(peers, StatusRequest.GET_STATUS)
        .thenApply(
            reports -> {
              var status =
                  new ClusterStatus(
                      config, Stream.concat(Stream.of(own), reports.stream()).toList());
              NodeReport compared = status.getNodes().getFirst();
              hasAllVotingReplicas =
                  compared.missingShards().isEmpty()
                      && status.getShards().stream()
                          .allMatch(shard -> shard.findLeader().isPresent());
              return compared;
            });
  }
}
