package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** Whether a node that starts alone votes at once, on real processes. */
class SyncRecordTest extends UpFixture {
  private static final String NODE_NAME = "matching-1";

  @TempDir(factory = SharedMemoryFactory.class)
  private Path runtimeDirectory;

  static final class SharedMemoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "sync-record-test");
    }
  }

  @Test
  void shouldResumeInAnyEnvironmentButNotAfterEveryFileIsRestored() throws Exception {
    var cluster = new ClusterDirectory(commands.clusterDirectory());
    Path dataDirectory = cluster.getDataDirectory(NODE_NAME);
    startWithRuntimeDirectory("up", "--shards=1", "--gateways=1", "--firms=10");
    commands.runInProcess("down", NODE_NAME).assertSuccess();
    copyTree(dataDirectory, directory.resolve("data-backup"));
    copyTree(runtimeDirectory, directory.resolve("runtime-backup"));
    startWithRuntimeDirectory("up");
    commands.runInProcess("down").assertSuccess();

    commands.runInProcess("up", NODE_NAME).assertSuccess();
    assertThat(readPhase(cluster)).isEqualTo(GroupStatus.Phase.ELECTION);

    commands.runInProcess("down").assertSuccess();
    Files.move(dataDirectory, directory.resolve("replaced-data"));
    copyTree(directory.resolve("data-backup"), dataDirectory);
    copyTree(directory.resolve("runtime-backup"), runtimeDirectory);
    startWithRuntimeDirectory("up", NODE_NAME);
    assertThat(readPhase(cluster)).isEqualTo(GroupStatus.Phase.HANDSHAKE);
  }

  private void startWithRuntimeDirectory(String... arguments) throws Exception {
    ProcessBuilder builder = Commands.createProcessBuilder(List.of(), List.of(arguments));
    builder.environment().put("RIVANNE_CLUSTER", commands.clusterDirectory().toString());
    builder.environment().put("RUNTIME_DIRECTORY", runtimeDirectory.toString());
    Path logFile = directory.resolve("up.log");
    int exitCode =
        builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start().waitFor();
    assertThat(exitCode).as(Files.readString(logFile)).isZero();
  }

  /** Every replica reports a handshake until its first tick, which precedes the loss of a peer. */
  private static GroupStatus.Phase readPhase(ClusterDirectory cluster) throws Exception {
    Polling.waitForValue(
        NODE_NAME + " has missed its peers",
        () -> readLog(cluster),
        log -> log.lastIndexOf("peer_lost") > log.lastIndexOf("node_started"));
    try (OperatorConnection connection = OperatorConnection.open(cluster)) {
      var collector = new StatusCollector(connection.getSession(), Polling.TIMEOUT);
      var nodes = List.of(connection.getDeployment().getNode(NODE_NAME));
      return Polling.waitForValue(
              NODE_NAME + " reports its shard",
              () ->
                  collector
                      .sendRequests(nodes, StatusRequest.GET_STATUS)
                      .join()
                      .getFirst()
                      .getGroups(),
              groups -> !groups.isEmpty())
          .getFirst()
          .phase();
    }
  }

  private static String readLog(ClusterDirectory cluster) {
    try {
      return Files.readString(cluster.getLogFile(NODE_NAME));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path copy = target.resolve(source.relativize(path));
        if (!Files.isDirectory(copy)) {
          Files.copy(
              path, copy, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
  }
}
