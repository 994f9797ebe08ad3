package com.rivanne.audit;

import com.rivanne.operator.AsyncLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/**
 * Pairs batches of the ledger's epochs with the shards' fills, and compares several batches in
 * parallel while the next is read. Memory is bounded by the batches in flight. One operation may be
 * in progress at a time.
 */
final class Recomputation {
  private static final int BATCH_FILL_COUNT = 200_000;

  private final List<ShardAudit> shards;
  private final EpochComparison comparison;
  private final Executor executor;
  private final int maxBatchesInFlight;
  private final Deque<CompletableFuture<Void>> comparisons = new ArrayDeque<>();

  Recomputation(
      List<ShardAudit> shards,
      EpochComparison comparison,
      Executor executor,
      int maxBatchesInFlight) {
    this.shards = shards;
    this.comparison = comparison;
    this.executor = executor;
    this.maxBatchesInFlight = maxBatchesInFlight;
  }

  /** Starts to compare the ledger's next {@code epochs}, and completes when more may be added. */
  CompletableFuture<Void> addEpochs(List<LedgerEpoch> epochs) {
    Deque<LedgerEpoch> remaining = new ArrayDeque<>(epochs);
    return AsyncLoop.repeatStep(
        executor,
        () ->
            remaining.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : startBatch(takeBatch(remaining)).thenApply(_ -> true));
  }

  /** Completes once every added epoch and every remaining fill is checked. */
  CompletableFuture<Void> finishChecks(long settledEpoch) {
    List<CompletableFuture<Void>> checks = new ArrayList<>(comparisons);
    shards.forEach(shard -> checks.add(shard.verifyRemainingFills(settledEpoch)));
    return AsyncLoop.collectAll(checks).thenAccept(_ -> {});
  }

  private static List<LedgerEpoch> takeBatch(Deque<LedgerEpoch> remaining) {
    List<LedgerEpoch> batch = new ArrayList<>();
    long fillCount = 0;
    while (!remaining.isEmpty() && fillCount < BATCH_FILL_COUNT) {
      batch.add(remaining.removeFirst());
      fillCount += batch.getLast().getFillCount();
    }
    return batch;
  }

  private CompletableFuture<Void> startBatch(List<LedgerEpoch> batch) {
    Set<Long> epochs = batch.stream().map(LedgerEpoch::epoch).collect(Collectors.toSet());
    long lastEpoch = batch.getLast().epoch();
    return AsyncLoop.collectAll(
            shards.stream().map(shard -> shard.readSettledFills(lastEpoch, epochs)).toList())
        .thenCompose(
            fillsByShard -> {
              comparisons.addLast(
                  CompletableFuture.runAsync(
                      () -> comparison.compareEpochs(batch, fillsByShard), executor));
              return comparisons.size() < maxBatchesInFlight
                  ? CompletableFuture.completedFuture(null)
                  : comparisons.removeFirst();
            });
  }
}
