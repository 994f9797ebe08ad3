package com.rivanne.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.archive.backup.Backup;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.Sha256;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.deployment.security.CertificateAuthority;
import com.rivanne.storage.Checksums;
import com.rivanne.storage.Directory;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.StorageFile;
import com.rivanne.storage.local.LocalDirectory;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Restores each backup that {@code scripts/write-stored-backup} has stored. */
class StoredBackupTest extends UpFixture {
  private static final String VERSION_OF_THIS_RELEASE = "0.5.0";
  private static final Set<String> VERSIONS_WITHOUT_ANSWERS = Set.of("0.1.0", "0.2.0", "0.3.0");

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
    replaceDigestsOfSecrets(backup);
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
    if (version.endsWith("0.4.0")) {
      // An upgrade step: the default cap of that release let firm 2 pass its limit.
      commands.runInProcess("firm limit 2 --shard-cap 5000 --timeout 120").assertSuccess();
    }
    if (!VERSIONS_WITHOUT_ANSWERS.contains(version.getFileName().toString())) {
      checkAnswers(version.resolve("answers.txt"));
    }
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
        .contains(
            version.endsWith(VERSION_OF_THIS_RELEASE) ? "does not continue" : "another release",
            "use a new directory");
    assertThat(backup.resolve("manifest")).hasBinaryContent(manifest);
  }

  private void checkAnswers(Path file) throws IOException {
    assertThat(RecordedAnswer.readAnswers(file))
        .isNotEmpty()
        .allSatisfy(
            answer ->
                assertThat(
                        commands
                            .runInProcess(RecordedAnswer.appendOptions(answer.command()))
                            .stdout())
                    .isEqualTo(answer.stdout()));
  }

  /** The keys and tokens are not stored. Every other byte of the manifest stays the release's. */
  private static void replaceDigestsOfSecrets(Path backup) throws IOException {
    Directory root = LocalDirectory.open(backup);
    Map<String, String> digests = requireNonNull(Backup.findBackup(root)).configurationDigests();
    if (digests.isEmpty()) {
      return;
    }
    FileFormat format;
    try (StorageFile file = root.openFile("manifest")) {
      format = new FileFormat("RVBM", new FileFormat("RVBM", 0).readVersion(file));
    }
    byte[] stored = Files.readAllBytes(backup.resolve("manifest"));
    int length = stored.length - FileFormat.HEADER_BYTES - Checksums.BYTES;
    String content = new String(stored, FileFormat.HEADER_BYTES, length, ISO_8859_1);
    for (String path : digests.keySet()) {
      if (path.matches("credentials/.*\\.(crt|key|properties)")) {
        byte[] secret = Files.readAllBytes(backup.resolve("cluster").resolve(path));
        String digest = HexFormat.of().formatHex(Sha256.createDigest().digest(secret));
        content = content.replace(digests.get(path), digest);
      }
    }
    ByteWriter manifest = new ByteWriter();
    manifest.writeBytes(content.getBytes(ISO_8859_1));
    format.writeFile(root, "manifest", manifest);
  }
}
