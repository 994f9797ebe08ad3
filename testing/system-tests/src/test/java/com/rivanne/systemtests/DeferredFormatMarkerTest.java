package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.DeferredFormats;
import com.rivanne.configuration.Deployment;
import com.rivanne.orchestration.ClusterSetup;
import com.rivanne.orchestration.NodeProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The directory has a marker of {@link DeferredFormats} for matching-2, and no data of it. */
class DeferredFormatMarkerTest extends UpFixture {
  private static final String NODE_NAME = "matching-2";

  private ClusterDirectory cluster;
  private Deployment deployment;

  @BeforeEach
  void formatCluster() throws IOException {
    commands.runInProcess("init --shards 1 --gateways 1 --firms 10").assertSuccess();
    commands.runInProcess("format").assertSuccess();
    cluster = new ClusterDirectory(commands.clusterDirectory());
    deployment = ClusterFileReader.readDeployment(cluster);
  }

  @Test
  void shouldRefuseToRunTheNodeBeforeItsFormat() throws Exception {
    deferFormat();

    Process process = startNode();

    Polling.waitUntil("the node exits or runs", () -> !process.isAlive() || isNodeRunning());
    assertThat(cluster.getLogFile(NODE_NAME))
        .content()
        .contains("run 'rivanne format matching-2' first");
    assertThat(cluster.getDataDirectory(NODE_NAME)).doesNotExist();
  }

  @Test
  void shouldDeleteAMarkerOfAnotherAddressWhenTheNodeRuns() throws Exception {
    Path markerFile = deferFormat();
    Files.writeString(markerFile, Files.readString(markerFile).replace("127.0.0.1", "127.0.0.2"));

    startNode();

    Polling.waitUntil("the node runs", this::isNodeRunning);
    assertThat(markerFile).doesNotExist();
  }

  @Test
  void shouldRejoinWithTheMarkerOfANodeWhoseGroupsHaveRun() throws Exception {
    commands.runInProcess("up").assertSuccess();
    commands.runInProcess("down", NODE_NAME).assertSuccess();
    Path markerFile = deferFormat();

    new ClusterSetup(cluster).formatLocalNodes(deployment, List.of(deployment.getNode(NODE_NAME)));

    assertThat(markerFile).doesNotExist();
    commands.runInProcess("up").assertSuccess();
  }

  private Path deferFormat() throws IOException {
    PathUtils.deleteDirectory(cluster.getDataDirectory(NODE_NAME));
    var deferredFormats = new DeferredFormats(cluster, deployment);
    deferredFormats.addNode(deployment.getNode(NODE_NAME));
    return deferredFormats.getMarkerFile(deployment.getNode(NODE_NAME));
  }

  private Process startNode() throws IOException {
    return new NodeProcesses(cluster)
        .startNode(deployment.getNode(NODE_NAME), deployment, List.of("-Xms48m"), List.of());
  }

  private boolean isNodeRunning() {
    return new NodeProcesses(cluster).isRunning(NODE_NAME);
  }
}
