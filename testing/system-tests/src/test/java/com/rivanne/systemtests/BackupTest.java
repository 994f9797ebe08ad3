package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.storage.Directory;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.StorageFile;
import com.rivanne.storage.local.LocalDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** A backup that exits with 0 restores, and any other leaves its directory restorable. */
class BackupTest extends UpFixture {
  private static final byte[] BINARY_CONTENT = {0x30, (byte) 0x82, (byte) 0xff, 0};

  private int restoreCount;

  /** The cases share one cluster. */
  @TestFactory
  List<DynamicTest> listCases() {
    commands.runInProcess("up --shards 2 --gateways 1 --firms 10").assertSuccess();
    return List.of(
        DynamicTest.dynamicTest("another cluster", this::checkOtherClusterIsKept),
        DynamicTest.dynamicTest("manifest of version 2", () -> checkEarlierManifest(2)),
        DynamicTest.dynamicTest("manifest of version 3", () -> checkEarlierManifest(3)),
        DynamicTest.dynamicTest("instruments", () -> checkRepair("cluster", "cluster-instruments")),
        DynamicTest.dynamicTest("key", () -> checkRepair("cluster/credentials", "ledger-1.key")),
        DynamicTest.dynamicTest("snapshot", () -> checkRepair("shard-0", "snapshot-")),
        DynamicTest.dynamicTest("manifest", () -> checkRepair("", "manifest")),
        DynamicTest.dynamicTest("invalid source key", this::checkInvalidSourceKey),
        DynamicTest.dynamicTest("binary credential", this::checkBinaryCredential),
        DynamicTest.dynamicTest("linked credentials", this::checkLinkedCredentials));
  }

  private void checkOtherClusterIsKept() throws IOException {
    Path site = directory.resolve("site");
    new Commands(site.resolve("cluster")).runInProcess("init --shards 1").assertSuccess();
    Path keyFile = site.resolve("cluster/credentials/ca.key");
    byte[] key = Files.readAllBytes(keyFile);

    assertThat(commands.runInProcess("backup", site).assertExitCode(2).stderr())
        .contains("neither empty nor a backup");
    assertThat(keyFile).hasBinaryContent(key);
  }

  /**
   * The version has the same layout and cluster version, but its build cannot run new snapshots.
   */
  private void checkEarlierManifest(int version) throws IOException {
    Path backup = takeBackup("version-" + version);
    Directory root = LocalDirectory.open(backup);
    var format = new FileFormat("RVBM", version);
    for (String fileName : List.of("manifest", "manifest.copy")) {
      assertThatThrownBy(() -> format.readFile(root, fileName))
          .hasMessageContaining("supports version " + version);
      try (StorageFile file = root.openFile(fileName)) {
        format.writeHeader(file);
      }
    }
    byte[] manifest = Files.readAllBytes(backup.resolve("manifest"));

    assertThat(commands.runInProcess("backup", backup).assertExitCode(1).stderr())
        .contains("another release", "use a new directory");
    assertThat(backup.resolve("manifest")).hasBinaryContent(manifest);
    restoreBackup(backup).assertSuccess();
  }

  private void checkRepair(String subdirectory, String filePrefix) throws IOException {
    Path backup = takeBackup(filePrefix);
    Path file;
    try (Stream<Path> files = Files.list(backup.resolve(subdirectory))) {
      file =
          files
              .filter(path -> path.getFileName().toString().startsWith(filePrefix))
              .sorted()
              .findFirst()
              .orElseThrow();
    }
    byte[] bytes = Files.readAllBytes(file);
    // The instrument file stays valid if the bit is in a symbol.
    int symbolIndex = new String(bytes, StandardCharsets.ISO_8859_1).indexOf("RV0001");
    bytes[symbolIndex < 0 ? bytes.length / 2 : symbolIndex] ^= 1;
    Files.write(file, bytes);

    assertThat(restoreBackup(backup).assertExitCode(1).stderr()).contains(filePrefix, "corrupt");
    restoreBackup(takeBackup(filePrefix)).assertSuccess();
  }

  private void checkInvalidSourceKey() throws IOException {
    Path backup = takeBackup("invalid-key");
    Path keyFile = commands.clusterDirectory().resolve("credentials/ca.key");
    byte[] key = Files.readAllBytes(keyFile);
    try {
      for (String invalidKey :
          List.of("", Files.readString(keyFile.resolveSibling("ledger-1.key")))) {
        Files.writeString(keyFile, invalidKey);
        assertThat(commands.runInProcess("backup", backup).assertExitCode(2).stderr())
            .contains("ca.key");
      }
    } finally {
      Files.write(keyFile, key);
    }

    restoreBackup(backup).assertSuccess();
    assertThat(getRestoredDirectory().resolve("credentials/ca.key")).hasBinaryContent(key);
  }

  private void checkBinaryCredential() throws IOException {
    Path file =
        Files.write(commands.clusterDirectory().resolve("credentials/trust.p12"), BINARY_CONTENT);
    try {
      restoreBackup(takeBackup("binary")).assertSuccess();
    } finally {
      Files.delete(file);
    }

    assertThat(getRestoredDirectory().resolve("credentials/trust.p12"))
        .hasBinaryContent(BINARY_CONTENT);
    assertThat(takeBackup("binary").resolve("cluster/credentials/trust.p12")).doesNotExist();
  }

  private void checkLinkedCredentials() throws IOException {
    takeBackup("linked");
    Path credentials = commands.clusterDirectory().resolve("credentials");
    Files.createSymbolicLink(credentials, Files.move(credentials, directory.resolve("secrets")));

    restoreBackup(takeBackup("linked")).assertSuccess();

    assertThat(getRestoredDirectory().resolve("credentials/ca.key"))
        .hasSameBinaryContentAs(credentials.resolve("ca.key"));
  }

  private Path takeBackup(String name) {
    Path backup = imitateNewMount(directory.resolve("backup-" + name));
    commands.runInProcess("backup", backup).assertSuccess();
    return backup;
  }

  private CommandOutput restoreBackup(Path backup) {
    restoreCount++;
    return new Commands(imitateNewMount(getRestoredDirectory()))
        .runInProcess("restore", backup, "matching-1", "ledger-1");
  }

  private static Path imitateNewMount(Path path) {
    Uncheck.run(() -> Files.createDirectories(path.resolve("lost+found")));
    return path;
  }

  private Path getRestoredDirectory() {
    return directory.resolve("restored-" + restoreCount);
  }
}
