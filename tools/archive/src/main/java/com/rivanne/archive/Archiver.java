package com.rivanne.archive;

import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.audit.AuditReport;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.storage.Directory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

/**
 * Moves closed days out of a cluster. The cluster is told to delete a day only after its archive
 * has been synced, read back and audited. Every step can be interrupted and repeated.
 */
public final class Archiver {
  private static final Pattern ARCHIVE_FILE_NAME =
      Pattern.compile(
          "(shard|epochs|rollup)-[0-9a-f-]+\\.(blocks|index)|manifest|SHA256SUMS\\.tmp");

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
    Directory directory = root.openSubdirectory(DayArchive.getDirectoryName(day.day()));
    return writeUnlessComplete(previousDay, day, directory)
        .thenComposeAsync(_ -> verifyArchive(day, directory), executor)
        .thenCompose(
            report -> new DayCommands(cluster).releaseDay(day.day()).thenApply(_ -> report));
  }

  private CompletableFuture<Void> writeUnlessComplete(
      ClosedDay previousDay, ClosedDay day, Directory directory) {
    List<String> fileNames = directory.listFiles();
    if (DayArchive.isComplete(directory)) {
      return CompletableFuture.completedFuture(null);
    }
    if (!fileNames.stream().allMatch(ARCHIVE_FILE_NAME.asMatchPredicate())) {
      throw new OperatorException(directory + " holds files that are not part of an archive");
    }
    fileNames.forEach(directory::deleteFile);
    return new ArchiveWriter(cluster, previousDay, day, directory, executor).writeArchive();
  }

  private CompletableFuture<AuditReport> verifyArchive(ClosedDay day, Directory directory) {
    // An existing archive may be an unsynced copy, and the audit must read the disk, not the cache.
    directory.syncWithFiles();
    DayArchive archive = new DayArchive(directory, executor);
    if (!archive.getClusterId().equals(cluster.getSession().getConfig().clusterId())
        || !archive.getDay().equals(day)) {
      throw new OperatorException(
          directory
              + " holds the archive of another cluster or another close; nothing was deleted");
    }
    return archive
        .verifyContents(parallelism)
        .thenApply(
            report -> {
              if (!report.isPassed()) {
                throw new OperatorException(
                    "the archive in %s fails its audit, so nothing was deleted; remove it before the next attempt: %s"
                        .formatted(directory, report.findings().getFirst().description()));
              }
              return report;
            });
  }
}
