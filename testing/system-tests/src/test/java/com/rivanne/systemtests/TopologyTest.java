package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A busy machine can make attempts fail, so {@code RollingRestartTest} checks that none does. */
class TopologyTest {
  @TempDir Path directory;

  @Test
  void shouldAddRemoveAndRestartNodesUnderLoad() throws IOException, InterruptedException {
    try (SplitCluster cluster = new SplitCluster(directory)) {
      Commands commands = cluster.commands;
      cluster.startNodes();
      cluster.waitUntilHealthy();
      Commands staleOperator = copyOperatorFiles(commands.clusterDirectory());
      BackgroundLoad load = new BackgroundLoad(cluster.readCredential("operator"));
      load.waitUntilSending();

      try {
        assertThat(commands.runInProcess("drain matching-1").assertExitCode(1).stderr())
            .contains("add one first");
        commands.runInProcess("add-node matching-4 --event-loops 2").assertSuccess();
        commands.runInProcess("move 0 --from matching-1 --to matching-4").assertSuccess();
        commands.runInProcess("remove-node matching-1").assertSuccess();
        commands.runInProcess("restart matching-4 gateway-1").assertSuccess();
      } finally {
        load.requestStop();
      }

      load.stopAndVerify();
      assertThat(List.of("matching-4", "gateway-1"))
          .allSatisfy(
              name ->
                  assertThat(commands.clusterDirectory().resolve("nodes/" + name + "/node.log"))
                      .content()
                      .contains("Stopping after a handover"));
      assertThat(commands.clusterDirectory().resolve("nodes/matching-1/data/shard-0/files"))
          .isEmptyDirectory();
      assertThat(cluster.remoteCommands.clusterDirectory().resolve("cluster.toml"))
          .hasSameTextualContentAs(commands.clusterDirectory().resolve("cluster.toml"));
      staleOperator.assertAuditPasses();
      assertThat(staleOperator.runInProcess("status --format csv").assertSuccess().stdout())
          .contains("matching-4")
          .doesNotContain("matching-1");
    }
  }

  private Commands copyOperatorFiles(Path clusterDirectory) throws IOException {
    Path copy = Files.createDirectory(directory.resolve("operator"));
    PathUtils.copyDirectory(clusterDirectory.resolve("credentials"), copy.resolve("credentials"));
    for (String name : List.of("cluster.toml", "cluster-instruments.csv")) {
      Files.copy(clusterDirectory.resolve(name), copy.resolve(name));
    }
    return new Commands(copy);
  }
}
