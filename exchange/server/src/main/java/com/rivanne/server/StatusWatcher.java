package com.rivanne.server;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.status.NodeStatus;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.transport.NodeEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Logs the changes in a node's own status, so that the order path only counts. It makes one request
 * at a time, whose answer starts the next.
 */
final class StatusWatcher {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  // Keeps occasional refusals in one episode.
  private static final int QUIET_POLL_COUNT = 5;

  private final BiConsumer<NodeEvent, Object[]> log;
  private final Map<String, Refusals> refusalsByReason = new HashMap<>();
  private List<Integer> unreachableShards = List.of();
  private boolean unresponsive;

  private static final class Refusals {
    long totalCount;
    long episodeCount;
    int quietPollCount;
  }

  StatusWatcher(BiConsumer<NodeEvent, Object[]> log) {
    this.log = log;
  }

  void startPolling(OperatorSession peers, NodeConfig node) {
    peers
        .getEventLoop()
        .execute(
            () ->
                peers
                    .getEventLoop()
                    .schedule(POLL_INTERVAL.toNanos(), () -> pollStatus(peers, node)));
  }

  void onReport(NodeReport report) {
    NodeStatus status = report.status();
    if (unresponsive != (status == null)) {
      unresponsive = status == null;
      if (unresponsive) {
        logEvent(NodeEvent.NODE_UNRESPONSIVE, "cause", report.failure());
      } else {
        logEvent(NodeEvent.NODE_RESPONSIVE);
      }
    }
    if (status == null) {
      return;
    }
    status.activity().getRefusalCounts().forEach(this::updateRefusals);
    if (!unreachableShards.equals(status.unreachableShards())) {
      unreachableShards = status.unreachableShards();
      if (unreachableShards.isEmpty()) {
        logEvent(NodeEvent.SHARDS_REACHABLE);
      } else {
        logEvent(NodeEvent.SHARDS_UNREACHABLE, "shards", unreachableShards);
      }
    }
  }

  private void pollStatus(OperatorSession peers, NodeConfig node) {
    var _ =
        new StatusCollector(peers, STATUS_TIMEOUT)
            .sendRequests(List.of(node), StatusRequest.GET_STATUS)
            .thenAccept(reports -> onReport(reports.getFirst()))
            .whenComplete((_, _) -> startPolling(peers, node));
  }

  private void updateRefusals(String reason, long totalCount) {
    Refusals refusals = refusalsByReason.computeIfAbsent(reason, _ -> new Refusals());
    long addedCount = totalCount - refusals.totalCount;
    if (addedCount > 0) {
      if (refusals.episodeCount == 0) {
        logEvent(NodeEvent.REFUSALS_STARTED, "reason", reason);
      }
      refusals.totalCount = totalCount;
      refusals.episodeCount += addedCount;
      refusals.quietPollCount = 0;
    } else if (refusals.episodeCount > 0 && ++refusals.quietPollCount == QUIET_POLL_COUNT) {
      logEvent(NodeEvent.REFUSALS_ENDED, "reason", reason, "count", refusals.episodeCount);
      refusals.episodeCount = 0;
    }
  }

  private void logEvent(NodeEvent event, Object... fields) {
    log.accept(event, fields);
  }
}
