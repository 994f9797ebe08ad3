package com.rivanne.server;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.status.Activity;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.Deployment;
import com.rivanne.operator.status.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides whether a node warms up, from its resources and the status of its cluster. */
final class WarmUpPolicy {
  /**
   * Overrides the rules for the size of the cluster and of the machine, if set. The warm-up
   * compiles the order path before the first burst. It is off by default for a small cluster or
   * machine, where it would take CPU time from the real nodes and lengthen their collector pauses.
   * Turn it on there to measure a burst soon after a start; see
   * journal/decisions/performance/deoptimization.md.
   */
  private static final String ENABLED_PROPERTY = "rivanne.warmUp";

  private static final int MIN_SHARD_COUNT = 32;
  // So 32 CPUs suffice for three matching nodes and up to four gateways.
  private static final int MIN_CPUS_PER_NODE = 4;
  private static final int MIN_CPUS_PER_HOST = 2;
  private static final long MIN_FREE_DISK_BYTES_PER_NODE = 1L << 30;
  // Clients spread over all gateways, so a few show whether the venue trades.
  private static final int MAX_POLLED_GATEWAY_COUNT = 8;
  private static final int MAX_ANSWER_COUNT = 1000;

  private final Deployment deployment;
  private final NodeConfig node;
  private final Map<Integer, Long> answerCountsByNodeId = new HashMap<>();
  private long newAnswerCount;

  /** The state of the real cluster. */
  enum ClusterState {
    /** This node has yet to catch up, or to reach every shard. */
    STARTING,
    IDLE,
    TRADING
  }

  WarmUpPolicy(Deployment deployment, NodeConfig node) {
    this.deployment = deployment;
    this.node = node;
  }

  /** {@code cpuCount} is that of the machine if the node pins its loops, and otherwise 0. */
  boolean shouldWarmUp(int cpuCount, long freeDiskBytes) {
    long nodeCount =
        deployment.config().nodes().stream()
            .filter(other -> other.role() != Role.LEDGER && isOnSameHost(other))
            .count();
    boolean isLarge =
        deployment.config().getShardCount() >= MIN_SHARD_COUNT
            && cpuCount >= MIN_CPUS_PER_HOST + MIN_CPUS_PER_NODE * nodeCount;
    long reservedDiskBytes = (long) deployment.storage().minFreeDiskMib() << 20;
    return Boolean.parseBoolean(System.getProperty(ENABLED_PROPERTY, String.valueOf(isLarge)))
        && freeDiskBytes
            >= reservedDiskBytes + MIN_FREE_DISK_BYTES_PER_NODE * Math.max(1, nodeCount);
  }

  /** Returns the nodes whose reports {@link #updateState} takes, this one first. */
  List<NodeConfig> listPolledNodes() {
    return Stream.concat(
            Stream.of(node),
            deployment.config().getNodes(Role.GATEWAY).stream().limit(MAX_POLLED_GATEWAY_COUNT))
        .distinct()
        .toList();
  }

  ClusterState updateState(List<NodeReport> reports) {
    for (NodeReport report : reports) {
      if (report.status() != null) {
        Activity activity = report.status().activity();
        long count =
            IntStream.range(0, activity.getShardCount()).mapToLong(activity::getAnswerCount).sum();
        Long previousCount = answerCountsByNodeId.put(report.node().id(), count);
        newAnswerCount += previousCount == null ? 0 : Math.max(0, count - previousCount);
      }
    }
    if (newAnswerCount > MAX_ANSWER_COUNT) {
      return ClusterState.TRADING;
    }
    NodeReport own = reports.getFirst();
    return own.getState() == NodeReport.State.UP && own.getUnreachableShards().isEmpty()
        ? ClusterState.IDLE
        : ClusterState.STARTING;
  }

  /** Resolves no name, because the node's start would wait for a slow DNS server. */
  private boolean isOnSameHost(NodeConfig other) {
    Address ownAddress = deployment.getAddresses(node).nodePort().advertised();
    Address otherAddress = deployment.getAddresses(other).nodePort().advertised();
    return ownAddress.host().equals(otherAddress.host())
        || (ownAddress.isLoopback() && otherAddress.isLoopback());
  }
}
