package com.rivanne.audit;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.ledger.SettledEpochResponse;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.operator.read.ShardClient;
import com.rivanne.operator.status.StatusCollector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;

/**
 * One audit of a running cluster. It fixes the last settled epoch and then a head on each shard.
 * Everything up to those positions is immutable, so trading may go on meanwhile.
 *
 * <p>This module does not depend on the settlement module, so the audit cannot share its netting.
 */
public final class Audit {

  private final OperatorSession session;
  private final ClusterConfig config;
  private final Duration timeout;
  private final Executor executor;
  private final int parallelism;
  private final ClusterHistory source;
  private final AuditResults results = new AuditResults();

  /**
   * Prepares an audit.
   *
   * @param timeout how long a replica may stay unreadable before it counts as unchecked
   * @param parallelism the number of batches of epochs that {@code executor} compares at once
   */
  public Audit(OperatorSession session, Duration timeout, Executor executor, int parallelism) {
    this.session = session;
    this.config = session.getConfig();
    this.timeout = timeout;
    this.executor = executor;
    this.parallelism = parallelism;
    source = new ClusterHistory(session, timeout);
  }

  /** Runs every check. Call once. */
  public CompletableFuture<AuditReport> runChecks() {
    return results
        .reportIfUnreadable(
            "all epochs and replicas",
            source
                .getLedger()
                .readCalendar()
                .thenCompose(
                    response ->
                        checkThrough(response.calendar().getLastArchivedDay(), response.head())))
        .thenApply(_ -> results.createReport());
  }

  private CompletableFuture<Void> checkThrough(
      ClosedDay archivedDay, SettledEpochResponse ledgerHead) {
    var range =
        new RangeAudit(
            source, archivedDay, ledgerHead.settledEpoch(), ledgerHead.hash(), results, executor);
    List<CompletableFuture<ShardAudit>> shards = range.openShards(_ -> {});
    List<CompletableFuture<Void>> checks = new ArrayList<>();
    checks.add(range.recomputeEpochs(shards, parallelism, _ -> {}));
    CompletableFuture<IntFunction<List<Integer>>> placement =
        new StatusCollector(session, timeout).fetchVoterIds();
    for (CompletableFuture<ShardAudit> shard : shards) {
      checks.add(
          results.reportIfUnreadable(
              "replicas",
              placement.thenCompose(
                  nodes -> shard.thenCompose(opened -> compareShardReplicas(opened, nodes)))));
    }
    for (int nodeId : config.getReplicaNodeIds(ClusterConfig.LEDGER_GROUP_ID)) {
      var replica = new LedgerClient(session, List.of(nodeId), timeout);
      checks.add(trackReplica(range.verifyHashChain(replica, config.getNode(nodeId).name())));
    }
    return AsyncLoop.collectAll(checks).thenAccept(_ -> {});
  }

  private CompletableFuture<Void> compareShardReplicas(
      ShardAudit shard, IntFunction<List<Integer>> placement) {
    long lastSequence = shard.getHead().lastSequence();
    Map<String, String> digestsByNode = Collections.synchronizedMap(new TreeMap<>());
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    List<Integer> voterIds = placement.apply(shard.getShard());
    if (voterIds.isEmpty()) {
      throw new OperatorException(
          "no replica that answered knows the voters of shard " + shard.getShard());
    }
    for (int nodeId : voterIds) {
      String nodeName = config.getNodeName(nodeId);
      ShardClient replica = new ShardClient(session, shard.getShard(), List.of(nodeId), timeout);
      reads.add(
          trackReplica(
              replica
                  .computeDigest(shard.getStart().lastSequence(), lastSequence)
                  .thenAccept(digest -> digestsByNode.put(nodeName, Long.toHexString(digest)))));
    }
    return AsyncLoop.collectAll(reads)
        .thenRun(
            () -> {
              if (Set.copyOf(digestsByNode.values()).size() > 1) {
                results.addDifference(
                    "shard %d: replicas have different digests through sequence %d: %s"
                        .formatted(shard.getShard(), lastSequence, digestsByNode));
              }
            });
  }

  private CompletableFuture<Void> trackReplica(CompletableFuture<Void> read) {
    return results.reportIfUnreadable("replica", read.thenRun(results::countReplica));
  }
}
