package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.InstrumentFile;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockedStandardErrorTest {
  // Fills the pipe, whatever its size, and then becomes the node.
  private static final String LAUNCH_SCRIPT = "timeout 1 cat /dev/zero >&2; exec \"$@\"";

  @Test
  void shouldRecoverADamagedLogAlthoughItsWarningCannotBeWritten(@TempDir Path parentDirectory)
      throws Exception {
    Deployment deployment =
        new ClusterPlan(1, 3, 1, 10, InstrumentFile.createDefaultInstruments(1))
            .createDeployment(Machine.detectResources());
    try (var cluster =
        new TemporaryCluster(parentDirectory, deployment, TemporaryCluster.Links.DIRECT)) {
      cluster.startUntilReady();
      NodeConfig node = cluster.getConfig().getNodes(Role.MATCHING).getFirst();
      cluster.killNodes(List.of(node));
      Path logDirectory = cluster.getDirectory().getDataDirectory(node.name()).resolve("wal");
      try (var segment =
          new RandomAccessFile(logDirectory.resolve("10000001.wal").toFile(), "rw")) {
        segment.writeLong(0);
      }

      ProcessBuilder builder =
          Commands.createProcessBuilder(
              List.of("-Xmx512m"),
              List.of("node", node.name(), "--cluster=" + cluster.getDirectory().root()));
      builder.command().addAll(0, List.of("sh", "-c", LAUNCH_SCRIPT, "sh"));
      Process process = builder.start();
      try {
        Polling.waitUntil(
            node.name() + " is up",
            () ->
                cluster.collectStatus(Duration.ofSeconds(1)).getNodes().stream()
                    .anyMatch(
                        report ->
                            report.node().equals(node)
                                && report.getState() == NodeReport.State.UP));
        assertThat(logDirectory).isDirectoryContaining("glob:**.damaged");
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }
}
