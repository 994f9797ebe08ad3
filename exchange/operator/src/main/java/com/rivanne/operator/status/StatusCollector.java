package com.rivanne.operator.status;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.status.NodeStatus;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorSession;
import com.rivanne.transport.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Asks nodes for their status. A node that does not answer is reported as down. Thread-safe. */
public final class StatusCollector {
  // One thread makes all TLS handshakes, in turns, so with many nodes each ends late.
  private static final int MAX_NODE_COUNT_WITHIN_TIMEOUT = 32;
  private static final Duration HANDSHAKE_ALLOWANCE = Duration.ofMillis(40);

  private final OperatorSession session;
  private final Duration timeout;

  public StatusCollector(OperatorSession session, Duration timeout) {
    this.session = session;
    this.timeout = timeout;
  }

  /** Asks all nodes at once. */
  public CompletableFuture<ClusterStatus> collectStatus() {
    return sendRequests(session.getConfig().nodes(), StatusRequest.GET_STATUS)
        .thenApply(reports -> new ClusterStatus(session.getConfig(), reports));
  }

  /** Asks all matching nodes, and returns {@link ClusterStatus#getVoterIds} for their reports. */
  public CompletableFuture<IntFunction<List<Integer>>> fetchVoterIds() {
    ClusterConfig config = session.getConfig();
    return sendRequests(config.getNodes(Role.MATCHING), StatusRequest.GET_STATUS)
        .thenApply(reports -> new ClusterStatus(config, reports)::getVoterIds);
  }

  /** Returns one report for each of {@code nodes}, in their order. */
  public CompletableFuture<List<NodeReport>> sendRequests(
      List<NodeConfig> nodes, StatusRequest request) {
    Duration nodeTimeout =
        timeout.plus(
            HANDSHAKE_ALLOWANCE.multipliedBy(
                Math.max(0, nodes.size() - MAX_NODE_COUNT_WITHIN_TIMEOUT)));
    return AsyncLoop.collectAll(
        nodes.stream().map(node -> sendRequest(node, request, nodeTimeout)).toList());
  }

  private CompletableFuture<NodeReport> sendRequest(
      NodeConfig node, StatusRequest request, Duration nodeTimeout) {
    Endpoint.Service endpoint = new Endpoint.Service(node.id(), 0, ServiceId.STATUS);
    return session
        .sendRequest(endpoint, request::writeTo, NodeStatus::readFrom, nodeTimeout)
        .handle(
            (status, failure) ->
                new NodeReport(
                    node, status, failure == null ? "" : String.valueOf(failure.getMessage())));
  }
}
