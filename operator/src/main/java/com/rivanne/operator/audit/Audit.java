package com.rivanne.operator.audit;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.ledger.SettledEpochResponse;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.AsyncLoop;
import com.rivanne.operator.read.FillCursor;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.operator.read.NetsCursor;
import com.rivanne.operator.read.ShardClient;
import com.rivanne.protocol.FirmSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One audit of a running cluster. It fixes the last settled epoch and then a head on each shard.
 * Everything up to those positions is immutable, so trading may go on meanwhile.
 *
 * <p>This module does not depend on the settlement module, so the audit cannot share its netting.
 */
public final class Audit {
  private static final FillSelection ALL_FILLS =
      new FillSelection(FillSelection.ANY, FillSelection.ANY, false);
  // Includes unconfigured firms, whose rows would be differences.
  private static final FirmSet ALL_FIRMS = FirmSet.ofRange(1, Integer.MAX_VALUE - 1);

  private final OperatorSession session;
  private final ClusterConfig config;
  private final Duration timeout;
  private final Executor executor;
  private final int parallelism;
  private final LedgerClient ledger;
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
    ledger = new LedgerClient(session, timeout);
  }

  /** Runs every check. Call once. */
  public CompletableFuture<AuditReport> runChecks() {
    return results
        .reportIfUnreadable(
            "all epochs and replicas", ledger.readSettledEpoch().thenCompose(this::checkThrough))
        .thenApply(_ -> results.createReport());
  }

  private CompletableFuture<Void> checkThrough(SettledEpochResponse ledgerHead) {
    results.setSettledEpoch(ledgerHead.settledEpoch());
    List<CompletableFuture<ShardAudit>> shards =
        IntStream.range(0, config.getShardCount()).mapToObj(this::openShard).toList();
    List<CompletableFuture<Void>> checks = new ArrayList<>();
    checks.add(
        results.reportIfUnreadable(
            "recomputation of epochs",
            AsyncLoop.collectAll(shards)
                .thenCompose(opened -> recomputeEpochs(opened, ledgerHead))));
    for (CompletableFuture<ShardAudit> shard : shards) {
      checks.add(
          results.reportIfUnreadable("replicas", shard.thenCompose(this::compareShardReplicas)));
    }
    for (int nodeId : config.getReplicaNodeIds(ClusterConfig.LEDGER_GROUP_ID)) {
      checks.add(trackReplica(verifyLedgerReplica(nodeId, ledgerHead)));
    }
    return AsyncLoop.collectAll(checks).thenAccept(_ -> {});
  }

  private CompletableFuture<ShardAudit> openShard(int shard) {
    FillCursor cursor =
        new FillCursor(new ShardClient(session, shard, timeout), ALL_FILLS, executor);
    return cursor
        .updateHead()
        .thenApply(head -> new ShardAudit(shard, config, cursor, head, results));
  }

  private CompletableFuture<Void> recomputeEpochs(
      List<ShardAudit> shards, SettledEpochResponse ledgerHead) {
    Recomputation recomputation =
        new Recomputation(shards, new EpochComparison(config, results), executor, parallelism);
    return readVerifiedEpochs(ledger, "ledger", ledgerHead, recomputation::addEpochs)
        .thenCompose(_ -> recomputation.finishChecks(ledgerHead.settledEpoch()));
  }

  /** Checks that one replica's stored epochs hash to the leader's hash. */
  private CompletableFuture<Void> verifyLedgerReplica(int nodeId, SettledEpochResponse ledgerHead) {
    return readVerifiedEpochs(
        new LedgerClient(session, List.of(nodeId), timeout),
        config.getNode(nodeId).name(),
        ledgerHead,
        _ -> CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> readVerifiedEpochs(
      LedgerClient source,
      String sourceName,
      SettledEpochResponse ledgerHead,
      Function<List<LedgerEpoch>, CompletableFuture<Void>> handler) {
    HashChain chain = new HashChain(sourceName, results);
    return new NetsCursor(source, 1, ledgerHead.settledEpoch(), ALL_FIRMS, true)
        .readPages(executor, slices -> handler.apply(chain.addSlices(slices)))
        .thenRun(() -> chain.verifyEnd(ledgerHead));
  }

  private CompletableFuture<Void> compareShardReplicas(ShardAudit shard) {
    long lastSequence = shard.getHead().lastSequence();
    Map<String, String> digestsByNode = Collections.synchronizedMap(new TreeMap<>());
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (int nodeId : config.getReplicaNodeIds(shard.getShard())) {
      String nodeName = config.getNode(nodeId).name();
      ShardClient replica = new ShardClient(session, shard.getShard(), List.of(nodeId), timeout);
      reads.add(
          trackReplica(
              replica
                  .computeDigest(lastSequence)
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
