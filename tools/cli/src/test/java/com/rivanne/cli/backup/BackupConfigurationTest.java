package com.rivanne.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cli.Main;
import com.rivanne.configuration.ClusterDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class BackupConfigurationTest {
  private ClusterDirectory directory;

  @BeforeEach
  void createClusterFiles(@TempDir Path root) {
    directory = new ClusterDirectory(root);
    PrintWriter discarded = new PrintWriter(Writer.nullWriter());
    assertThat(Main.runCommand(discarded, discarded, "init", "--cluster=" + root)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A backup copies the credentials as they are",
      withExceptions = AssertionError.class)
  void shouldNotStoreTheAuthoritysKeyUnencrypted(@TempDir Path backup) throws IOException {
    String key = Files.readString(directory.root().resolve("credentials/ca.key"));

    var _ = new BackupConfiguration(backup).stageFiles(directory, 1);

    try (Stream<Path> files = Files.walk(backup)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file).contains(key)).as("%s has the key", file).isFalse();
      }
    }
  }
}
