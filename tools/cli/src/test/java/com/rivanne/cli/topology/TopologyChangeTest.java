package com.rivanne.cli.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.ClusterFileWriter;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.TopologyEditor;
import com.rivanne.deployment.planning.PlacementPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Matching node {@code n} of six is in zone {@code n % 3}, and nodes 0 to 2 have all 12 shards. */
class TopologyChangeTest {
  private final Deployment deployment = createDeployment();
  private final List<NodeConfig> nodes = deployment.config().getNodes(Role.MATCHING);

  @TempDir Path root;

  @Test
  void shouldMoveWholeShardsToNodesThatWereAddedTogether() {
    PlacementPlanner planner = new PlacementPlanner(deployment, nodes);

    planner.rebalanceNodes();

    ClusterConfig result = planner.getResult().config();
    assertThat(result.getGroupIds(3))
        .hasSize(6)
        .isEqualTo(result.getGroupIds(4))
        .isEqualTo(result.getGroupIds(5));
    assertThat(result.shardReplicas().stream().map(List::getFirst).distinct()).hasSize(6);
    PlacementPlanner again = new PlacementPlanner(planner.getResult(), nodes);
    again.rebalanceNodes();
    assertThat(again.getResult()).isEqualTo(planner.getResult());
  }

  @Test
  void shouldDrainOnlyIntoAFreeFailureDomain() {
    PlacementPlanner planner = new PlacementPlanner(deployment, nodes.subList(1, 6));

    planner.drainNode(nodes.getFirst());

    assertThat(planner.getResult().config().shardReplicas()).containsOnly(List.of(3, 1, 2));
    assertThatThrownBy(() -> planner.drainNode(nodes.get(3))).hasMessageContaining("add one first");
    assertThatThrownBy(() -> planner.moveReplica(0, nodes.get(1), nodes.get(5)))
        .hasMessageContaining("failure domain 'zone-2'");
    assertThatThrownBy(() -> planner.moveReplica(0, nodes.get(3), nodes.getFirst()))
        .hasMessageContaining("not a running matching node");
  }

  @Test
  void shouldKeepLocalLinesAndNodeIdsWhenANodeIsRemoved() throws IOException {
    ClusterDirectory directory = writeDirectory();
    Files.writeString(
        directory.getConfigFile(), "# Ask the night shift first.\r\n", StandardOpenOption.APPEND);
    ClusterConfig config = deployment.config();
    ClusterConfig changed =
        config.withTopology(
            2, config.nodes().subList(1, 8), Collections.nCopies(12, List.of(3, 1, 2)));

    TopologyEditor.storeTopology(directory, deployment.withConfig(changed));
    TopologyEditor.storeTopology(directory, deployment);

    assertThat(ClusterFileReader.readDeployment(directory).config()).isEqualTo(changed);
    assertThat(directory.getConfigFile())
        .content()
        .contains("night shift")
        .doesNotContain("node-0");
  }

  @Test
  void shouldRefuseAConflictingOrInvalidRevisionAndKeepTheFile() throws IOException {
    ClusterDirectory directory = writeDirectory();
    Deployment conflicting =
        deployment.withShardReplicas(Collections.nCopies(12, List.of(3, 1, 2)));
    ClusterConfig invalid =
        deployment
            .config()
            .withTopology(
                1, deployment.config().nodes(), Collections.nCopies(12, List.of(0, 1, 3)));

    assertThatThrownBy(() -> TopologyEditor.storeTopology(directory, conflicting))
        .hasMessageContaining("another revision 0");
    assertThatThrownBy(
            () -> TopologyEditor.storeTopology(directory, deployment.withConfig(invalid)))
        .hasMessageContaining("two replicas in zone");
    assertThat(ClusterFileReader.readDeployment(directory)).isEqualTo(deployment);
  }

  @Test
  void shouldKeepAnAppendedGatewayThatARevisionLacks() throws IOException {
    ClusterDirectory directory = writeDirectory();
    String table =
        """
 [[nodes]]
 name = "appended"
 role = "gateway"
 event_loops = 1
 address = "127.0.0.1:9000"
 client_address = "127.0.0.1:9001"
 """;
    Files.writeString(directory.getConfigFile(), table, StandardOpenOption.APPEND);
    ClusterConfig config = deployment.config();

    TopologyEditor.storeTopology(
        directory,
        deployment.withConfig(config.withTopology(1, config.nodes(), config.shardReplicas())));

    assertThat(ClusterFileReader.readDeployment(directory).getNodeNames()).contains("appended");
  }

  @Test
  void shouldStoreReplacementsThatExchangeTheirAddresses() throws IOException {
    ClusterDirectory directory = writeDirectory();
    List<NodeAddresses> addresses = new ArrayList<>(deployment.addresses());
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      NodeAddresses.Port port = deployment.addresses().get(1 - nodeId).nodePort();
      addresses.set(
          nodeId, new NodeAddresses(port, null, Map.of(), 1, addresses.get(nodeId).zone()));
    }
    ClusterConfig config = deployment.config();
    var source =
        new Deployment(
            config.withTopology(1, config.nodes(), config.shardReplicas()),
            addresses,
            deployment.storage(),
            deployment.currency());

    TopologyEditor.storeChanges(directory, source, _ -> true);

    assertThat(ClusterFileReader.readDeployment(directory)).isEqualTo(source);
  }

  private ClusterDirectory writeDirectory() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    ClusterFileWriter.writeDeployment(directory, deployment);
    return directory;
  }

  private static Deployment createDeployment() {
    List<Role> roles = new ArrayList<>(Collections.nCopies(6, Role.MATCHING));
    roles.addAll(List.of(Role.LEDGER, Role.GATEWAY));
    List<NodeConfig> nodes = new ArrayList<>();
    List<NodeAddresses> addresses = new ArrayList<>();
    for (int id = 0; id < roles.size(); id++) {
      nodes.add(new NodeConfig(id, "node-" + id, roles.get(id), 1));
      var clientPort = roles.get(id) == Role.GATEWAY ? createPort(8000) : null;
      addresses.add(
          new NodeAddresses(createPort(7000 + id), clientPort, Map.of(), 0, "zone-" + id % 3));
    }
    List<InstrumentConfig> instruments = List.of(new InstrumentConfig(0, "A", 100, 0));
    return new Deployment(
        new ClusterConfig(
            new UUID(0, 1), nodes, Collections.nCopies(12, List.of(0, 1, 2)), instruments, 10, 500),
        addresses);
  }

  private static NodeAddresses.Port createPort(int port) {
    Address address = new Address("127.0.0.1", port);
    return new NodeAddresses.Port(address, address);
  }
}
