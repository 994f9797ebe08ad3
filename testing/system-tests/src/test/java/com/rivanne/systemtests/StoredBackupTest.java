package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.deployment.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Restores each backup that {@code scripts/write-stored-backup} has stored. */
class StoredBackupTest extends UpFixture {
  static List<Path> listVersions() throws IOException {
    try (Stream<Path> versions = Files.list(Path.of("stored-backups"))) {
      return versions.toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listVersions")
  void shouldRestoreBackupOfEarlierReleaseAndNeverReplaceIt(Path version) throws IOException {
    Path backup = directory.resolve("backup");
    try (FileSystem zip = FileSystems.newFileSystem(version.resolve("backup.zip"))) {
      PathUtils.copyDirectory(zip.getPath("/"), backup);
    }
    var configuration = new ClusterDirectory(backup.resolve("cluster"));
    CertificateAuthority.issueMissingCertificates(
        configuration, ClusterFileReader.readDeployment(configuration));
    byte[] manifest = Files.readAllBytes(backup.resolve("manifest"));

    commands.runInProcess("restore --loopback", backup).assertSuccess();
    commands.runInProcess("up").assertSuccess();
    commands.runInProcess("reopen --confirm").assertSuccess();

    // Release 0.1.0 lacks the last column.
    assertThat(commands.runInProcess("fills --format csv").assertSuccess().getLines())
        .hasSize(3)
        .zipSatisfy(
            Files.readAllLines(version.resolve("fills.csv")),
            (actual, expected) -> assertThat(actual).startsWith(expected));
    commands.runInProcess("revoke operator").assertSuccess();
    commands.runInProcess("credential operator --firms all").assertSuccess();
    commands
        .runInProcess(
            "replay",
            writeOrderFile("2,later,new,AAA,buy,limit,day,10.25,40,\n"),
            "--timeout",
            Polling.TIMEOUT.toSeconds())
        .assertSuccess();
    assertThat(commands.readFills()).hasSize(3);
    commands.assertAuditPasses();

    assertThat(commands.runInProcess("backup", backup).assertExitCode(1).stderr())
        .contains("another release", "use a new directory");
    assertThat(backup.resolve("manifest")).hasBinaryContent(manifest);
  }
}
