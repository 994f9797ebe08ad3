package com.rivanne.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cli.Main;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.orchestration.ClusterSetup;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The advertised address of matching-1 is reserved for documentation, and is never dialed. */
class DeferredFormatTest {
  private ClusterDirectory directory;
  private Path dataDirectory;

  @BeforeEach
  void formatAnotherNode(@TempDir Path root) throws IOException {
    directory = new ClusterDirectory(root);
    dataDirectory = directory.getDataDirectory("matching-1");
    PrintWriter discarded = new PrintWriter(Writer.nullWriter());
    assertThat(Main.runCommand(discarded, discarded, "init", "--cluster=" + root)).isZero();
    replaceFirstMatch("(?m)^address = ", "address = \"192.0.2.1:9\"\nlisten_address = ");
    formatLocalNodes("ledger-1");
    assertThat(dataDirectory).doesNotExist();
  }

  @Test
  void shouldFormatAProxiedNodeOnlyWhenItIsFirstNamed() throws IOException {
    formatLocalNodes("matching-1");
    assertThat(dataDirectory).isNotEmptyDirectory();

    Files.move(dataDirectory, directory.root().resolve("lost"));
    formatLocalNodes("ledger-1");
    formatLocalNodes("matching-1");
    assertThat(dataDirectory).doesNotExist();
  }

  @Test
  void shouldNotFormatANodeThatHasMovedFromAnotherAddress() throws IOException {
    replaceFirstMatch("192\\.0\\.2\\.1:9", "192.0.2.2:9");

    formatLocalNodes("matching-1");

    assertThat(dataDirectory).doesNotExist();
  }

  private void replaceFirstMatch(String pattern, String replacement) throws IOException {
    Path file = directory.getConfigFile();
    Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
  }

  private void formatLocalNodes(String name) throws IOException {
    Deployment deployment = ClusterFileReader.readDeployment(directory);
    new ClusterSetup(directory)
        .formatLocalNodes(deployment, deployment.selectLocalNodes(List.of(name)));
  }
}
