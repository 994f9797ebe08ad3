package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.TopologyEditor;
import com.rivanne.deployment.planning.PortAllocator;
import com.rivanne.orchestration.NodeProcesses;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

/** A revision that the cluster never stored must not become the base of a later one. */
class TopologyPublicationTest extends UpFixture {
  @Test
  void shouldNotUndoAConfirmedChangeAfterAFailedPublication() throws IOException {
    commands.runInProcess("init --shards 1 --gateways 1 --firms 10").assertSuccess();
    ClusterDirectory failed = copyClusterDirectory("failed");
    ClusterDirectory conflicting = copyClusterDirectory("conflicting");
    Deployment original = ClusterFileReader.readDeployment(failed);
    ClusterConfig config = original.config();
    Deployment unpublished =
        original.withConfig(config.withTopology(1, config.nodes(), config.shardReplicas()));
    try (OperatorConnection connection = OperatorConnection.open(failed)) {
      assertThatThrownBy(() -> connection.getTopology().publishTopology(unpublished))
          .hasMessageContaining("no majority");
    }
    assertThat(ClusterFileReader.readDeployment(failed).config().revision()).isZero();
    TopologyEditor.storeTopology(conflicting, unpublished);

    commands.runInProcess("up").assertSuccess();
    commands.runInProcess("add-node matching-4").assertSuccess();

    assertThat(
            new Commands(conflicting.root()).runInProcess("rebalance").assertExitCode(1).stderr())
        .contains("differs from that of ledger-");
    new Commands(failed.root()).runInProcess("rebalance").assertSuccess();
    assertThat(commands.clusterDirectory().resolve("cluster.toml"))
        .content()
        .contains("matching-4");
  }

  @Test
  void shouldKeepAGatewayAndAReplacementThatTheDirectoryHasMissed() throws Exception {
    commands.runInProcess("init --shards 1 --gateways 2 --firms 10").assertSuccess();
    ClusterDirectory outdated = copyClusterDirectory("outdated");
    String text = Files.readString(outdated.getConfigFile());
    Files.writeString(outdated.getConfigFile(), text.substring(0, text.lastIndexOf("\n[[nodes]]")));
    ClusterDirectory current = new ClusterDirectory(commands.clusterDirectory());
    commands.runInProcess("up").assertSuccess();
    new NodeProcesses(current).stopNodes(List.of("matching-2"));
    commands
        .runInProcess("replace matching-2 --address", new PortAllocator().allocatePort().listen())
        .assertSuccess();

    new Commands(outdated.root()).runInProcess("add-node matching-4").assertSuccess();

    assertThat(current.getConfigFile())
        .hasSameTextualContentAs(outdated.getConfigFile())
        .content()
        .contains("gateway-2", "matching-4", "incarnation = 1");
  }

  @Test
  void shouldBundleAReplacementThatTheDirectoryHasMissed() throws Exception {
    commands.runInProcess("up --shards 1 --gateways 1 --firms 10").assertSuccess();
    ClusterDirectory outdated = copyClusterDirectory("outdated");
    new NodeProcesses(new ClusterDirectory(commands.clusterDirectory()))
        .stopNodes(List.of("matching-2"));
    var address = new PortAllocator().allocatePort().listen();
    commands.runInProcess("replace matching-2 --address", address).assertSuccess();

    new Commands(outdated.root()).runInProcess("bundle matching-2").assertSuccess();

    assertThat(outdated.root().resolve("bundles/matching-2/cluster.toml"))
        .content()
        .contains(address.toString(), "incarnation = 1");
  }

  @Test
  void shouldStartASoleReplicaOnlyWithAConfirmedRevision() throws Exception {
    ClusterDirectory cluster = createClusterWithSoleReplica();
    Deployment reduced = ClusterFileReader.readDeployment(cluster);
    var node = reduced.getNode("matching-1");
    commands.runInProcess("format").assertSuccess();

    new NodeProcesses(cluster).startNode(node, reduced, List.of(), List.of());

    Polling.waitForValue(
        "matching-1 waits for the ledger nodes",
        () -> contentOf(cluster.getLogFile(node.name()).toFile()),
        log -> log.contains("Waiting until a majority of the ledger nodes"));
    commands.runInProcess("up").assertSuccess();
  }

  @Test
  void shouldListenWhileASoleReplicaWaitsForTheLedgerNodes() throws Exception {
    createClusterWithSoleReplica();

    commands.runInProcess("up matching-1 --timeout", Polling.TIMEOUT.toSeconds()).assertSuccess();

    assertThat(commands.runInProcess("status").stdout())
        .containsPattern("matching-1 is recovering: .*a majority of the ledger nodes");
    commands.runInProcess("up").assertSuccess();
  }

  private ClusterDirectory createClusterWithSoleReplica() throws IOException {
    commands.runInProcess("init --shards 1 --gateways 1 --firms 10").assertSuccess();
    ClusterDirectory cluster = new ClusterDirectory(commands.clusterDirectory());
    String text = Files.readString(cluster.getConfigFile());
    Files.writeString(
        cluster.getConfigFile(),
        text.replaceAll("replicas = \\[.*?]", "replicas = [\"matching-1\"]"));
    return cluster;
  }

  private ClusterDirectory copyClusterDirectory(String name) throws IOException {
    Path copy = directory.resolve(name);
    FileUtils.copyDirectory(
        commands.clusterDirectory().toFile(),
        copy.toFile(),
        file -> !file.getName().equals("nodes"));
    return new ClusterDirectory(copy);
  }
}
