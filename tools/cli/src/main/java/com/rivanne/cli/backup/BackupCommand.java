package com.rivanne.cli.backup;

import com.rivanne.archive.backup.Backup;
import com.rivanne.archive.backup.BackupWriter;
import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.ReadTimeoutOption;
import com.rivanne.cli.history.AuditRunner;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.configuration.RestoreRecord;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.storage.local.FileCreation;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.storage.local.LocalDirectory;
import com.rivanne.storage.local.SpaceRetry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne backup}. */
@Command(
    name = "backup",
    description = {
      "Copy a consistent state of a running cluster, with its configuration and credentials.",
      "Repeating it with the same directory copies only what is new."
    })
public final class BackupCommand extends ClusterCommand {
  // Its lock excludes a second backup, and it identifies a backup that has no manifest yet.
  private static final String LOCK_FILE_NAME = ".rivanne-backup";

  @Parameters(
      paramLabel = "DIRECTORY",
      description = "A new or empty directory, or an earlier backup of this cluster.")
  Path path = Path.of("");

  @Option(
      names = "--rate",
      paramLabel = "MIB",
      description = "Copy at most this many MiB/s (default: ${DEFAULT-VALUE}).")
  int maxMibPerSecond = 200;

  @Mixin ReadTimeoutOption timeoutOption = new ReadTimeoutOption();

  @Override
  public Integer call() throws IOException {
    InputException.checkMinimum("--rate", maxMibPerSecond, 20);
    ClusterDirectory cluster = getClusterDirectory().requireCluster();
    if (!new CertificateFiles(cluster).hasKey(ClusterDirectory.AUTHORITY_NAME)) {
      throw new InputException(
          cluster.getCredentialDirectory()
              + " has no ca.key, so restored nodes could not start;"
              + " pass the directory that created the cluster as --cluster, not a bundle");
    }
    BackupConfiguration.validateFiles(cluster);
    Path root = path.toAbsolutePath().normalize();
    Path lockFile = root.resolve(LOCK_FILE_NAME);
    if (!FileStatus.isMissingOrEmpty(root)
        && !FileStatus.exists(lockFile)
        && Backup.findBackup(LocalDirectory.openForReading(root)) == null) {
      throw new InputException(path + " is neither empty nor a backup");
    }
    DurableFiles.createTopDirectory(root, DurableFiles.PRIVATE_DIRECTORY);
    var configuration = new BackupConfiguration(root);
    Duration timeout = timeoutOption.getTimeout();
    try (FileChannel lockChannel =
            FileChannel.open(FileCreation.createFile(lockFile), StandardOpenOption.WRITE);
        var _ = lockChannel.lock();
        OperatorConnection connection = OperatorConnection.open(cluster);
        ExecutorService pool = AuditRunner.createPool()) {
      Backup backup =
          new BackupWriter(
                  connection.getSession(),
                  LocalDirectory.open(root),
                  SpaceRetry.applyTimeout(timeout, pool),
                  timeout,
                  (long) maxMibPerSecond << 20)
              .writeBackup(
                  RestoreRecord.readRestoreId(cluster),
                  backupId -> configuration.stageFiles(cluster, backupId))
              .join();
      configuration.promoteFiles(backup);
      getErr()
          .println(
              "Backed up everything through settled epoch "
                  + backup.settledEpoch()
                  + " in "
                  + path
                  + ".");
    }
    return ExitCode.SUCCESS;
  }
}
