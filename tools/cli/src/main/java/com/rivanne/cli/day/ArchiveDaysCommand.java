package com.rivanne.cli.day;

import com.rivanne.archive.Archiver;
import com.rivanne.archive.DayArchive;
import com.rivanne.audit.AuditReport;
import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.ReadTimeoutOption;
import com.rivanne.cli.history.AuditRunner;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.storage.Directory;
import com.rivanne.storage.local.FileCreation;
import com.rivanne.storage.local.LocalDirectory;
import com.rivanne.storage.local.SpaceRetry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rivanne day archive}. */
@Command(
    name = "archive",
    description = {
      "Copy closed days to a directory, audit the copies, and then delete the days from the cluster.",
      "Safe to interrupt and to repeat."
    })
final class ArchiveDaysCommand extends ClusterCommand {
  @Parameters(
      index = "0",
      paramLabel = "DAY",
      description = "The last day to archive. Earlier days are archived first.")
  int lastDay;

  @Parameters(
      index = "1",
      paramLabel = "DIRECTORY",
      description = "Gets a subdirectory day-NNNNN for each day.")
  Path root = Path.of("");

  @Mixin ReadTimeoutOption timeoutOption = new ReadTimeoutOption();

  @Override
  public Integer call() throws IOException {
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory());
        ExecutorService pool = AuditRunner.createPool()) {
      ClusterHistory cluster =
          new ClusterHistory(connection.getSession(), timeoutOption.getTimeout());
      TradingCalendar calendar = cluster.getLedger().readCalendar().join().calendar();
      if (lastDay < 1 || lastDay >= calendar.getOpenDay()) {
        throw new InputException(
            "day " + lastDay + " is not closed; the open day is " + calendar.getOpenDay());
      }
      if (lastDay <= calendar.schedule().archivedDay()) {
        printAlreadyArchived(lastDay);
      } else {
        archiveDays(cluster, calendar, SpaceRetry.applyTimeout(timeoutOption.getTimeout(), pool));
      }
    }
    return ExitCode.SUCCESS;
  }

  private void archiveDays(
      ClusterHistory cluster, TradingCalendar initialCalendar, Executor executor)
      throws IOException {
    var archiver = new Archiver(cluster, executor, AuditRunner.getThreadCount());
    // Creating a directory needs space too.
    Directory directory =
        CompletableFuture.supplyAsync(() -> LocalDirectory.open(root), executor).join();
    // A second process would delete the unfinished files of the first.
    try (FileChannel lockFile =
        FileChannel.open(
            FileCreation.createFile(root.resolve(".lock")), StandardOpenOption.WRITE)) {
      if (lockFile.tryLock() == null) {
        throw new CommandException("another process is archiving to " + root);
      }
      TradingCalendar calendar = initialCalendar;
      while (calendar.schedule().archivedDay() < lastDay) {
        int day = calendar.schedule().archivedDay() + 1;
        getErr()
            .println(
                "Archiving day "
                    + day
                    + " in "
                    + root.resolve(DayArchive.getDirectoryName(day))
                    + ".");
        try {
          AuditReport report = archiver.archiveNextDay(calendar, directory).join();
          getErr()
              .printf(
                  "Verified %d fills. The nodes now delete day %d.%n",
                  report.settledFillCount(), day);
        } catch (CompletionException exception) {
          // The release by an interrupted command can take effect after the calendar was read.
          if (!(exception.getCause() instanceof ArchivedException)
              || !DayArchive.isComplete(
                  directory.openSubdirectory(DayArchive.getDirectoryName(day)))
              || cluster.getLedger().readCalendar().join().calendar().schedule().archivedDay()
                  < day) {
            throw exception;
          }
          printAlreadyArchived(day);
        }
        calendar = cluster.getLedger().readCalendar().join().calendar();
      }
    }
  }

  private void printAlreadyArchived(int day) {
    getErr().println("Day " + day + " was already archived.");
  }
}
