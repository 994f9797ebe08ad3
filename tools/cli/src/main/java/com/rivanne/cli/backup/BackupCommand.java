package com.rivanne.cli.backup;

import com.rivanne.archive.backup.Backup;
import com.rivanne.archive.backup.BackupWriter;
import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.ReadTimeoutOption;
import com.rivanne.cli.history.AuditRunner;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.deployment.ClusterDirectory;
import com.rivanne.deployment.ClusterFileReader;
import com.rivanne.deployment.ConfigurationCopy;
import com.rivanne.deployment.DurableFiles;
import com.rivanne.deployment.security.CertificateFiles;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.storage.local.LocalDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import org.apache.commons.io.file.PathUtils;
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
  /** The subdirectory of a backup that holds the configuration and the credentials. */
  static final String CONFIGURATION_NAME = "cluster";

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
    if (Files.exists(path)
        && !PathUtils.isEmptyDirectory(path)
        && Files.notExists(path.resolve(CONFIGURATION_NAME + "/.lock"))) {
      throw new InputException(path + " is neither empty nor a backup");
    }
    DurableFiles.createPrivateDirectories(path.toAbsolutePath());
    ClusterDirectory configuration = new ClusterDirectory(path.resolve(CONFIGURATION_NAME));
    try (var _ = configuration.lockFiles();
        OperatorConnection connection = OperatorConnection.open(cluster);
        ExecutorService pool = AuditRunner.createPool()) {
      Backup backup =
          new BackupWriter(
                  connection.getSession(),
                  LocalDirectory.open(path),
                  pool,
                  timeoutOption.getTimeout(),
                  (long) maxMibPerSecond << 20)
              .writeBackup()
              .join();
      try (var _ = cluster.lockFiles()) {
        ConfigurationCopy.copyFiles(
            cluster, configuration, ClusterFileReader.readDeployment(cluster));
      }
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
