package com.rivanne.cli.day;

import com.rivanne.archive.Archiver;
import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.ReadTimeoutOption;
import com.rivanne.cli.history.ArchivePaths;
import com.rivanne.console.ExitCode;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.storage.local.LocalDirectory;
import com.rivanne.storage.local.SpaceRetry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rivanne day repair}. */
@Command(
    name = "repair",
    description = {
      "Replace the firms and instruments that archived days list with those of the cluster.",
      "Safe to interrupt and to repeat."
    })
final class RepairArchiveCommand extends ClusterCommand {
  @Parameters(paramLabel = "DIRECTORY", description = "One day's archive, or a directory of them.")
  Path path = Path.of("");

  @Mixin ReadTimeoutOption timeoutOption = new ReadTimeoutOption();

  @Override
  public Integer call() throws IOException {
    List<Path> dayPaths = ArchivePaths.listDays(path);
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory());
        ExecutorService fileThread = Executors.newSingleThreadExecutor()) {
      var cluster = new ClusterHistory(connection.getSession(), timeoutOption.getTimeout());
      var archiver =
          new Archiver(cluster, SpaceRetry.applyTimeout(timeoutOption.getTimeout(), fileThread), 1);
      for (Path dayPath : dayPaths) {
        archiver.repairListing(LocalDirectory.open(dayPath)).join();
        getErr().println(dayPath + " lists the cluster's firms and instruments.");
      }
    }
    return ExitCode.SUCCESS;
  }
}
