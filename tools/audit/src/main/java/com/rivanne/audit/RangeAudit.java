package com.rivanne.audit;

import com.rivanne.cluster.EpochHash;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.SplitTransfer;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.read.FillCursor;
import com.rivanne.operator.read.HistorySource;
import com.rivanne.operator.read.LedgerReader;
import com.rivanne.operator.read.NetsPager;
import com.rivanne.operator.read.ShardReader;
import com.rivanne.protocol.FirmSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The checks of the epochs between two hashes, which are the same for a cluster and an archive. */
final class RangeAudit {
  private static final FillSelection ALL_FILLS =
      new FillSelection(FillSelection.ANY, FillSelection.ANY, false);
  private static final FillSelection ALL_BUSTS =
      FillSelection.ofBusts(FillSelection.ANY, FillSelection.ANY);
  // Includes unconfigured firms, whose rows would be differences.
  private static final FirmSet ALL_FIRMS = FirmSet.ofRange(1, Integer.MAX_VALUE - 1);

  private final HistorySource source;
  private final ClosedDay previousDay;
  private final long lastEpoch;
  private final EpochHash lastHash;
  private final AuditResults results;
  private final Executor executor;
  private final SplitAudit splits;

  RangeAudit(
      HistorySource source,
      ClosedDay previousDay,
      long lastEpoch,
      EpochHash lastHash,
      AuditResults results,
      Executor executor) {
    this.source = source;
    this.previousDay = previousDay;
    this.lastEpoch = lastEpoch;
    this.lastHash = lastHash;
    this.results = results;
    this.executor = executor;
    splits = new SplitAudit(source.getLedger(), source::getAssetName, results);
    results.setEpochs(previousDay.closeEpoch() + 1, lastEpoch);
  }

  /**
   * {@code fillListener} gets each bust and each unbusted trade of a listed instrument, in the
   * order of its shard.
   */
  List<CompletableFuture<ShardAudit>> openShards(Consumer<Fill> fillListener) {
    return IntStream.range(0, source.getShardCount())
        .mapToObj(source::getShard)
        .map(shard -> openShard(shard, fill -> dispatchFill(fill, fillListener)))
        .toList();
  }

  /** Compares every epoch with its fills, and passes it to {@code epochConsumer} in order. */
  CompletableFuture<Void> recomputeEpochs(
      List<CompletableFuture<ShardAudit>> shards,
      int parallelism,
      Consumer<LedgerEpoch> epochConsumer) {
    return results.reportIfUnreadable(
        "recomputation of epochs",
        AsyncLoop.collectAll(shards)
            .thenCompose(
                opened -> {
                  var comparison = new EpochComparison(source.getInstruments(), results);
                  var recomputation = new Recomputation(opened, comparison, executor, parallelism);
                  return readVerifiedEpochs(
                          source.getLedger(),
                          "ledger",
                          epochs -> {
                            epochs.forEach(epochConsumer);
                            return recomputation.addEpochs(epochs);
                          })
                      .thenCompose(_ -> recomputation.finishChecks(lastEpoch))
                      .thenCompose(_ -> splits.checkSplits(lastEpoch, executor));
                }));
  }

  /** Checks that the epochs which {@code replica} stores lead from the first hash to the last. */
  CompletableFuture<Void> verifyHashChain(LedgerReader replica, String replicaName) {
    return readVerifiedEpochs(replica, replicaName, _ -> CompletableFuture.completedFuture(null));
  }

  private void dispatchFill(Fill fill, Consumer<Fill> fillListener) {
    SplitTransfer transfer = fill.getTransfer();
    if (transfer == null) {
      fillListener.accept(fill);
    } else {
      splits.addTransfer(transfer);
    }
  }

  private CompletableFuture<ShardAudit> openShard(ShardReader shard, Consumer<Fill> fillListener) {
    return shard
        .findEpochStart(previousDay.closeEpoch() + 1)
        .thenCombine(
            shard
                .readHead()
                .thenCompose(
                    head -> source.confirmInstruments(shard.getShard()).thenApply(_ -> head)),
            (start, head) -> {
              FillCursor cursor = new FillCursor(shard, ALL_FILLS, executor);
              cursor.setBounds(start, head);
              return new ShardAudit(
                  shard.getShard(),
                  source.getInstruments(),
                  cursor,
                  start,
                  head,
                  results,
                  fillListener);
            })
        .thenCompose(
            audit -> {
              FillCursor cursor = new FillCursor(shard, ALL_BUSTS, executor);
              cursor.setBounds(audit.getStart(), audit.getHead());
              return audit.readBusts(cursor).thenApply(_ -> audit);
            });
  }

  private CompletableFuture<Void> readVerifiedEpochs(
      LedgerReader ledger,
      String sourceName,
      Function<List<LedgerEpoch>, CompletableFuture<Void>> handler) {
    HashChain chain = new HashChain(sourceName, previousDay.hash(), results);
    return new NetsPager(ledger, previousDay.closeEpoch() + 1, lastEpoch, ALL_FIRMS, true)
        .readPages(executor, slices -> handler.apply(chain.addSlices(slices)))
        .thenRun(() -> chain.verifyEnd(lastEpoch, lastHash));
  }
}
