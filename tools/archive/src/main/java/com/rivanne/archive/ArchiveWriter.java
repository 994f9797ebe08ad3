package com.rivanne.archive;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.history.BlocksPage;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.NetsPager;
import com.rivanne.operator.read.ShardClient;
import com.rivanne.settlement.LedgerConfig;
import com.rivanne.settlement.LedgerCopy;
import com.rivanne.storage.BlockLog;
import com.rivanne.storage.Directory;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Copies one closed day from a running cluster into an empty directory, in bounded memory. */
final class ArchiveWriter {
  private final ClusterHistory cluster;
  private final ClosedDay previousDay;
  private final ClosedDay day;
  private final Directory directory;
  private final Executor executor;

  /** Files are written on {@code executor}. */
  ArchiveWriter(
      ClusterHistory cluster,
      ClosedDay previousDay,
      ClosedDay day,
      Directory directory,
      Executor executor) {
    this.cluster = cluster;
    this.previousDay = previousDay;
    this.day = day;
    this.directory = directory;
    this.executor = executor;
  }

  /** Completes once all files and the directory are synced. */
  CompletableFuture<Void> writeArchive() {
    return cluster.readClosingPrices(day.day()).thenComposeAsync(this::writeFiles, executor);
  }

  private CompletableFuture<Void> writeFiles(List<InstrumentClose> closingPrices) {
    var shards =
        IntStream.range(0, cluster.getShardCount())
            .mapToObj(cluster::getShard)
            .map(this::copyShard)
            .toList();
    return AsyncLoop.collectAll(shards)
        .thenAcceptBothAsync(
            copyLedger(),
            (extents, ledgerState) -> {
              UUID clusterId = cluster.getSession().getConfig().clusterId();
              new ArchiveManifest(
                      clusterId,
                      previousDay,
                      day,
                      cluster.getFirmCount(),
                      cluster.getInstruments(),
                      extents,
                      ledgerState,
                      closingPrices)
                  .writeFile(directory);
              ChecksumFile.writeFile(directory);
            },
            executor);
  }

  private CompletableFuture<ArchiveManifest.ShardExtent> copyShard(ShardClient shard) {
    return shard
        .findEpochStart(previousDay.closeEpoch() + 1)
        .thenCompose(
            start ->
                shard
                    .findEpochStart(day.closeEpoch() + 1)
                    .thenCompose(end -> copyEvents(shard, start, end)));
  }

  private CompletableFuture<ArchiveManifest.ShardExtent> copyEvents(
      ShardClient shard, ShardHead start, ShardHead end) {
    BlockLog log = ArchivedShard.openLog(directory, shard.getShard(), List.of());
    AtomicLong copiedSequence = new AtomicLong(start.lastSequence());
    Function<BlocksPage, Boolean> appendPage =
        page -> {
          page.blocks().forEach(block -> log.appendBlock(log.getLastKey() + 1, block));
          copiedSequence.set(page.throughSequence());
          return true;
        };
    return AsyncLoop.repeatStep(
            executor,
            () ->
                copiedSequence.get() < end.lastSequence()
                    ? shard
                        .readBlocks(copiedSequence.get(), end.lastSequence())
                        .thenApplyAsync(appendPage, executor)
                    : CompletableFuture.completedFuture(false))
        .thenRunAsync(log::syncFiles, executor)
        .thenCompose(_ -> shard.computeDigest(start.lastSequence(), end.lastSequence()))
        .thenApply(digest -> new ArchiveManifest.ShardExtent(start, end, digest));
  }

  private CompletableFuture<byte[]> copyLedger() {
    return CompletableFuture.allOf(
            copyBalances(previousDay.closeEpoch()), copyBalances(day.closeEpoch()))
        .thenComposeAsync(_ -> copyEpochs(), executor);
  }

  private CompletableFuture<Void> copyBalances(long closeEpoch) {
    if (closeEpoch == 0) {
      return CompletableFuture.completedFuture(null);
    }
    var writer = new LedgerCopy.BalancesWriter(directory, LedgerConfig.DEFAULT, closeEpoch);
    return cluster
        .getLedger()
        .readAllBalances(closeEpoch, executor, writer::appendRows)
        .thenRunAsync(writer::finishFiles, executor);
  }

  private CompletableFuture<byte[]> copyEpochs() {
    LedgerCopy copy = LedgerCopy.create(directory, LedgerConfig.DEFAULT, previousDay.closeEpoch());
    return new NetsPager(
            cluster.getLedger(),
            previousDay.closeEpoch() + 1,
            day.closeEpoch(),
            ClusterConfig.ALL_FIRMS,
            true)
        .readPages(
            executor,
            slices -> {
              slices.forEach(copy::appendSlice);
              return CompletableFuture.completedFuture(null);
            })
        .thenApplyAsync(_ -> copy.finishFiles(day.closeEpoch()), executor);
  }
}
