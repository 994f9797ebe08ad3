package com.rivanne.archive;

import com.rivanne.audit.AuditReport;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.ShardClient;
import com.rivanne.storage.Directory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Moves closed days out of a cluster. The cluster is told to delete a day only after its archive
 * has been synced, read back and audited. Every step can be interrupted and repeated.
 */
public final class Archiver {
  private static final List<String> TEMPORARY_FILE_NAMES =
      List.of(ChecksumFile.NAME + ".tmp", ArchiveManifest.TEMPORARY_FILE_NAME);

  private final ClusterHistory cluster;
  private final Executor executor;
  private final int parallelism;

  /** {@code executor} accesses files, and audits {@code parallelism} batches of epochs at once. */
  public Archiver(ClusterHistory cluster, Executor executor, int parallelism) {
    this.cluster = cluster;
    this.executor = executor;
    this.parallelism = parallelism;
  }

  /** Archives the oldest unarchived day of {@code calendar} in its subdirectory of {@code root}. */
  public CompletableFuture<AuditReport> archiveNextDay(TradingCalendar calendar, Directory root) {
    ClosedDay previousDay = calendar.getLastArchivedDay();
    ClosedDay day = calendar.getClosedDay(previousDay.day() + 1);
    return cluster
        .confirmAllInstruments()
        .thenComposeAsync(
            _ -> {
              Directory directory = root.openSubdirectory(DayArchive.getDirectoryName(day.day()));
              return writeUnlessComplete(previousDay, day, directory)
                  .thenComposeAsync(
                      isNew -> verifyArchive(previousDay, day, directory, isNew), executor);
            },
            executor)
        .thenCompose(
            report -> new DayCommands(cluster).releaseDay(day.day()).thenApply(_ -> report));
  }

  /**
   * Replaces the firms and instruments of the archive in {@code directory} with the cluster's,
   * which include those of every earlier day. Can be interrupted and repeated.
   */
  public CompletableFuture<Void> repairListing(Directory directory) {
    return cluster
        .confirmAllInstruments()
        .thenCompose(_ -> cluster.getLedger().readCalendar())
        .thenAcceptAsync(response -> writeListing(directory, response.calendar()), executor);
  }

  private void writeListing(Directory directory, TradingCalendar calendar) {
    ArchiveManifest manifest = ArchiveManifest.readFile(directory);
    // A cluster that was restored to an earlier day may lack some of the archive's instruments.
    if (!manifest.clusterId().equals(cluster.getSession().getConfig().clusterId())
        || manifest.day().day() >= calendar.getOpenDay()
        || !calendar.getClosedDay(manifest.day().day()).isSameClose(manifest.day())) {
      throw new OperatorException(
          directory + " holds the archive of another cluster or another close");
    }
    manifest.withListing(cluster.getFirmCount(), cluster.getInstruments()).writeFile(directory);
    ChecksumFile.updateLine(directory, ArchiveManifest.FILE_NAME);
  }

  /** Completes with whether it has written the archive. */
  private CompletableFuture<Boolean> writeUnlessComplete(
      ClosedDay previousDay, ClosedDay day, Directory directory) {
    List<String> fileNames = directory.listFiles();
    if (DayArchive.isComplete(directory)) {
      return CompletableFuture.completedFuture(false);
    }
    if (!fileNames.stream()
        .allMatch(name -> DayArchive.isDataFile(name) || TEMPORARY_FILE_NAMES.contains(name))) {
      throw new OperatorException(directory + " holds files that are not part of an archive");
    }
    fileNames.forEach(directory::deleteFile);
    return new ArchiveWriter(cluster, previousDay, day, directory, executor)
        .writeArchive()
        .thenApply(_ -> true);
  }

  private CompletableFuture<AuditReport> verifyArchive(
      ClosedDay previousDay, ClosedDay day, Directory directory, boolean isNew) {
    // An existing archive may be an unsynced copy, and the audit must read the disk, not the cache.
    directory.syncWithFiles();
    DayArchive archive = new DayArchive(directory, executor);
    if (!archive.getClusterId().equals(cluster.getSession().getConfig().clusterId())
        || !archive.getDay().isSameClose(day)) {
      throw new OperatorException(
          directory
              + " holds the archive of another cluster or another close; nothing was deleted");
    }
    // A tick size may have changed since the archive was written.
    List<InstrumentConfig> expected = cluster.getInstruments();
    for (InstrumentConfig listed : archive.getInstruments()) {
      if (listed.id() < expected.size() && !listed.isSameInstrument(expected.get(listed.id()))) {
        throw new OperatorException(
            "the archive in %s has %s, but the cluster has %s, so nothing was deleted; run 'rivanne day repair'"
                .formatted(directory, listed, expected.get(listed.id())));
      }
    }
    return archive
        .verifyContents(parallelism)
        .thenApplyAsync(
            report -> {
              if (report.isPassed()) {
                return report;
              }
              if (isNew) {
                // No reader opens an incomplete archive, and the next attempt replaces it.
                directory.deleteFile(ChecksumFile.NAME);
                directory.syncWithFiles();
              }
              throw new OperatorException(
                  "the archive in %s fails its audit, so nothing was deleted%s: %s"
                      .formatted(
                          directory,
                          isNew ? "" : "; remove it before the next attempt",
                          report.findings().getFirst().description()));
            },
            executor)
        .thenCompose(
            report ->
                isNew
                    ? CompletableFuture.completedFuture(report)
                    : AsyncLoop.collectAll(
                            IntStream.range(0, cluster.getShardCount())
                                .mapToObj(cluster::getShard)
                                .map(shard -> compareDigest(shard, previousDay, archive, directory))
                                .toList())
                        .thenApply(_ -> report));
  }

  /**
   * The ledger's hash covers only fills. A cluster that was restored from a backup taken during the
   * close has the same close, but can have other requests.
   */
  private static CompletableFuture<Void> compareDigest(
      ShardClient shard, ClosedDay previousDay, DayArchive archive, Directory directory) {
    return shard
        .findEpochStart(previousDay.closeEpoch() + 1)
        .thenCompose(
            start ->
                shard
                    .findEpochStart(archive.getDay().closeEpoch() + 1)
                    .thenCompose(
                        end -> shard.computeDigest(start.lastSequence(), end.lastSequence())))
        .thenAccept(
            digest -> {
              if (digest != archive.getDigest(shard.getShard())) {
                throw new OperatorException(
                    "the archive in %s has other events of shard %d than the cluster, so nothing was deleted; move it away, or archive to another directory"
                        .formatted(directory, shard.getShard()));
              }
            });
  }
}
