package com.rivanne.web.api;

import com.rivanne.cluster.Role;
import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.NodeStatus;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.GroupView;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.replicationapi.DurationHistogram;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The response to {@code GET /v1/status}. Counters are cumulative, so a reader derives rates. */
record StatusBody(
    long timeMs,
    long settledEpoch,
    @Nullable Long lagEpochs,
    boolean settlementStalled,
    List<Integer> blockingShards,
    List<String> problems,
    List<NodeBody> nodes,
    List<ShardBody> shards,
    @Nullable String ledgerLeader,
    long[] latencyBoundsUs,
    List<GatewayBody> gateways) {
  record NodeBody(String name, String role, String state, boolean slow) {}

  record ShardBody(
      int shard,
      @Nullable String leader,
      List<String> replicas,
      long term,
      long openEpoch,
      long fillCount) {}

  record GatewayBody(
      String name,
      long processId,
      long sessionCount,
      long[] requestCounts,
      Map<String, Long> refusalCounts,
      long[] latencyCounts) {}

  /**
   * The time is that of the request, because a silent node delays the result but not the counts.
   */
  static CompletableFuture<StatusBody> collectBody(StatusCollector collector) {
    long timeMs = System.currentTimeMillis();
    return collector.collectStatus().thenApply(status -> fromStatus(status, timeMs));
  }

  private static StatusBody fromStatus(ClusterStatus status, long timeMs) {
    Activity total = new Activity(status.getShards().size());
    List<GatewayBody> gateways = new ArrayList<>();
    for (NodeReport report : status.getNodes()) {
      if (report.status() != null) {
        total.addActivity(report.status().activity());
        if (report.node().role() == Role.GATEWAY) {
          gateways.add(describeGateway(report.node().name(), report.status()));
        }
      }
    }
    return new StatusBody(
        timeMs,
        status.getSettledEpoch(),
        status.findLagEpochs(),
        status.isSettlementStalled(),
        status.getBlockingShards(),
        status.describeAllProblems(),
        status.getNodes().stream().map(StatusBody::describeNode).toList(),
        status.getShards().stream().map(shard -> describeShard(shard, total)).toList(),
        status.getLedger().findLeaderName(),
        DurationHistogram.getBoundsUs(),
        gateways);
  }

  private static NodeBody describeNode(NodeReport report) {
    return new NodeBody(
        report.node().name(),
        report.node().role().getLabel(),
        report.getState().getLabel(),
        report.isSlow());
  }

  private static ShardBody describeShard(GroupView shard, Activity total) {
    return new ShardBody(
        shard.groupId(),
        shard.findLeaderName(),
        shard.getMemberNames(),
        shard.getTerm(),
        shard.getEpoch(),
        total.getFillCount(shard.groupId()));
  }

  private static GatewayBody describeGateway(String name, NodeStatus status) {
    Activity activity = status.activity();
    return new GatewayBody(
        name,
        status.processId(),
        activity.getSessionCount(),
        IntStream.range(0, activity.getShardCount()).mapToLong(activity::getAnswerCount).toArray(),
        activity.getRefusalCounts(),
        activity.getLatency().getCounts());
  }
}
