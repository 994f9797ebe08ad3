package com.rivanne.web.monitoring;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.cluster.status.Hop;
import com.rivanne.cluster.status.NodeStatus;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.transport.LoopStatistics;
import com.rivanne.transport.netty.NodeCredential;
import com.rivanne.web.server.WebResponse;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Defines a node's metrics, as docs/operators/monitoring.md lists them. None names a firm.
 * Thread-safe.
 */
final class NodeMetrics {
  private static final double NANOSECONDS_PER_SECOND = 1e9;

  private final Supplier<NodeCredential> certificate;
  private final FreeSpaceReader freeSpace;
  private final Supplier<FixMetrics> fix;

  NodeMetrics(
      Supplier<NodeCredential> certificate, LongSupplier usableBytes, Supplier<FixMetrics> fix) {
    this.fix = fix;
    this.certificate = certificate;
    freeSpace = new FreeSpaceReader(usableBytes);
  }

  /** Initialized by the first scrape, so that it does not delay a node's start. */
  private static final class JvmRegistry {
    private static final PrometheusRegistry INSTANCE = new PrometheusRegistry();

    static {
      // Thread metrics are left out, because they stop every thread at a safepoint.
      JvmMemoryMetrics.builder().register(INSTANCE);
      JvmBufferPoolMetrics.builder().register(INSTANCE);
      JvmGarbageCollectorMetrics.builder().register(INSTANCE);
      ProcessMetrics.builder().register(INSTANCE);
    }
  }

  WebResponse formatMetrics(NodeReport report) {
    MetricSet metrics = new MetricSet();
    NodeConfig node = report.node();
    metrics.addFlag(
        "node_ready",
        "Whether /health/ready succeeds.",
        Labels.of("node", node.name(), "role", node.role().getLabel()),
        MonitoringRoutes.findReadinessProblem(report).isEmpty());
    addExpiry(metrics, "node", certificate.get().certificate());
    addExpiry(metrics, "authority", certificate.get().authority());
    if (node.role() != Role.GATEWAY) {
      freeSpace
          .readFreeBytes()
          .ifPresent(
              freeBytes ->
                  metrics.addGauge(
                      "disk_free_bytes",
                      "Usable space of the data directory.",
                      Labels.EMPTY,
                      freeBytes));
    }
    NodeStatus status = report.status();
    if (status != null) {
      status.groups().forEach(replica -> addReplica(metrics, replica, status.activity()));
      if (node.role() == Role.GATEWAY) {
        addGateway(metrics, status);
        fix.get().addTo(metrics);
      } else {
        metrics.addFlag(
            "node_slow",
            "Whether the node's delay is far above its peers', so that it avoids leading.",
            Labels.EMPTY,
            status.slow());
      }
      if (node.role() == Role.MATCHING) {
        addHeap(metrics, status);
      }
      addHops(metrics, node.role(), status.activity());
      addLoops(metrics, status.activity().getLoops());
    }
    return metrics.toResponse(JvmRegistry.INSTANCE.scrape());
  }

  private static void addHeap(MetricSet metrics, NodeStatus status) {
    metrics.addFlag(
        "heap_full",
        "Whether the node's shards refuse new orders for lack of heap.",
        Labels.EMPTY,
        status.groups().stream().anyMatch(replica -> replica.disk() == DiskCondition.MEMORY_LOW));
    metrics.addGauge(
        "heap_estimated_bytes",
        "The node's estimate of its live heap.",
        Labels.EMPTY,
        status.estimatedHeapBytes());
  }

  private static void addExpiry(MetricSet metrics, String name, X509Certificate certificate) {
    metrics.addGauge(
        "certificate_expiry_timestamp_seconds",
        "When a certificate expires.",
        Labels.of("certificate", name),
        certificate.getNotAfter().toInstant().getEpochSecond());
  }

  private static void addReplica(MetricSet metrics, GroupStatus replica, Activity activity) {
    boolean isLedger = replica.groupId() == ClusterConfig.LEDGER_GROUP_ID;
    String groupName = isLedger ? "ledger" : Integer.toString(replica.groupId());
    Labels group = Labels.of("group", groupName);
    metrics.addFlag(
        "replica_leader", "Whether the replica leads its group.", group, replica.leading());
    metrics.addFlag(
        "replica_current",
        "Whether the replica has caught up and votes.",
        group,
        replica.current());
    metrics.addFlag(
        "replica_disk_healthy",
        "0 if the disk is nearly full, stalled or corrupt.",
        group,
        replica.disk().isDiskHealthy());
    metrics.addGauge(
        "replica_term", "The Raft term, which rises with each election.", group, replica.term());
    metrics.addGauge(
        "replica_applied_index", "The last applied log entry.", group, replica.appliedIndex());
    // A replica that replays its log would make these values fall, which looks like a reset.
    if (!replica.current()) {
      return;
    }
    if (isLedger) {
      metrics.addGauge(
          "ledger_settled_epoch", "The last settled epoch.", Labels.EMPTY, replica.epoch());
    } else {
      Labels shard = Labels.of("shard", groupName);
      metrics.addGauge(
          "shard_open_epoch", "The epoch of the shard's next fill.", shard, replica.epoch());
      metrics.addGauge(
          "shard_settlement_lag_epochs",
          "The shard refuses new orders above 100.",
          shard,
          activity.getLagEpochs(replica.groupId()));
      metrics.addCounter(
          "shard_fills",
          "Fills since the shard was created.",
          shard,
          activity.getFillCount(replica.groupId()));
    }
  }

  private static void addLoops(MetricSet metrics, List<LoopStatistics> loops) {
    for (int index = 0; index < loops.size(); index++) {
      LoopStatistics loop = loops.get(index);
      Labels labels = Labels.of("loop", Integer.toString(index));
      metrics.addCounter(
          "loop_busy_seconds",
          "Time in iterations that had work.",
          labels,
          loop.busyNs() / NANOSECONDS_PER_SECOND);
      metrics.addGauge(
          "loop_longest_iteration_seconds",
          "The longest recent iteration, and the class that took most of it.",
          labels.add("cause", loop.longestIterationCause()),
          loop.longestIterationNs() / NANOSECONDS_PER_SECOND);
    }
  }

  private static void addHops(MetricSet metrics, Role role, Activity activity) {
    List<Hop> hops =
        switch (role) {
          case GATEWAY -> List.of(Hop.GATEWAY_QUEUE, Hop.SHARD_ROUND_TRIP);
          case MATCHING -> List.of(Hop.PROPOSAL_WAIT, Hop.COMMIT, Hop.APPLY, Hop.LOG_SYNC);
          case LEDGER -> List.of(Hop.LOG_SYNC);
        };
    for (Hop hop : hops) {
      metrics.addHistogram(
          "hop_latency_seconds",
          "Time spent in one part of the order path.",
          Labels.of("hop", hop.getLabel()),
          activity.getHop(hop));
    }
  }

  private static void addGateway(MetricSet metrics, NodeStatus status) {
    Activity activity = status.activity();
    metrics.addGauge(
        "gateway_sessions", "Logged-on sessions.", Labels.EMPTY, activity.getSessionCount());
    metrics.addGauge(
        "gateway_unreachable_shards",
        "Shards without a reachable leader.",
        Labels.EMPTY,
        status.unreachableShards().size());
    for (int shard = 0; shard < activity.getShardCount(); shard++) {
      metrics.addCounter(
          "gateway_requests",
          "Requests that the shard has answered.",
          Labels.of("shard", Integer.toString(shard)),
          activity.getAnswerCount(shard));
    }
    activity
        .getRefusalCounts()
        .forEach(
            (reason, count) ->
                metrics.addCounter(
                    "gateway_refusals",
                    "Results that are busy, unavailable or unknown.",
                    Labels.of("reason", reason),
                    count));
    activity
        .getRejectionCounts()
        .forEach(
            (reason, count) ->
                metrics.addCounter(
                    "gateway_rejections",
                    "Results that are rejected.",
                    Labels.of("reason", reason),
                    count));
    metrics.addHistogram(
        "gateway_ack_latency_seconds",
        "Time from a request's arrival to the shard's answer.",
        Labels.EMPTY,
        activity.getLatency());
  }
}
