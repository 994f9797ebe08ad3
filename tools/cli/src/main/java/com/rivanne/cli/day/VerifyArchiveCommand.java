package com.rivanne.cli.day;

import com.rivanne.archive.DayArchive;
import com.rivanne.audit.AuditReport;
import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.history.ArchivePaths;
import com.rivanne.cli.history.AuditRunner;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.output.RowWriter;
import com.rivanne.storage.CorruptDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rivanne day verify}. */
@Command(name = "verify", description = "Audit archived days, without a cluster.")
final class VerifyArchiveCommand extends ClusterCommand {
  @Parameters(paramLabel = "DIRECTORY", description = "One day's archive, or a directory of them.")
  Path path = Path.of("");

  @Mixin FormatOption format = new FormatOption();

  private @Nullable DayArchive previousArchive;

  @Override
  public Integer call() throws IOException {
    List<Path> dayPaths = ArchivePaths.listDays(path);
    boolean passed = true;
    try (ExecutorService pool = AuditRunner.createPool();
        RowWriter rows =
            format
                .getFormat()
                .openRowWriter(
                    getOut(),
                    "archive",
                    "passed",
                    "first_epoch",
                    "last_epoch",
                    "closed_at",
                    "fills",
                    "ledger_hash")) {
      for (Path dayPath : dayPaths) {
        passed &= verifyDay(dayPath, pool, rows);
      }
    }
    return passed ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  private boolean verifyDay(Path dayPath, Executor pool, RowWriter rows) {
    String name = String.valueOf(dayPath.toAbsolutePath().normalize().getFileName());
    DayArchive predecessor = previousArchive;
    previousArchive = null;
    List<String> problems = new ArrayList<>();
    try {
      DayArchive archive = ArchivePaths.openArchive(dayPath, pool);
      previousArchive = archive;
      AuditReport report = archive.verifyContents(AuditRunner.getThreadCount()).join();
      report.findings().forEach(finding -> problems.add(finding.description()));
      if (predecessor != null && !archive.getPreviousDay().isSameClose(predecessor.getDay())) {
        problems.add(
            "it does not continue day " + predecessor.getDay().day() + ", the archive before it");
      }
      ClosedDay day = archive.getDay();
      rows.writeRow(
          name,
          problems.isEmpty(),
          report.firstEpoch(),
          day.closeEpoch(),
          DayListCommand.formatCloseTime(day),
          report.settledFillCount(),
          day.hash().toString());
    } catch (CompletionException | CorruptDataException | CommandException e) {
      problems.add(String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage()));
      rows.writeRow(name, false, null, null, null, null, null);
    }
    problems.forEach(problem -> getErr().println(name + ": " + problem));
    return problems.isEmpty();
  }
}
