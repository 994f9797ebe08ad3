package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.ConfigurationCopy;
import com.rivanne.deployment.planning.PortAllocator;
import com.rivanne.orchestration.NodeProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node runs in a directory of its own, whose cluster.toml it cannot write. */
class UnwritableTopologyTest extends UpFixture {
  private ClusterDirectory unwritable;
  private Path temporaryFile;

  @BeforeEach
  void startCluster() throws IOException {
    unwritable = new ClusterDirectory(directory.resolve("unwritable"));
    commands.runInProcess("up --shards 1 --gateways 1 --firms 10").assertSuccess();
    var source = new ClusterDirectory(commands.clusterDirectory());
    ConfigurationCopy.writeFiles(
        ConfigurationCopy.readFiles(source),
        unwritable,
        ClusterFileReader.readDeployment(source),
        OptionalInt.empty());
    // A directory with an entry cannot be replaced by the temporary file.
    temporaryFile = unwritable.root().resolve("cluster.toml.tmp");
    Files.createDirectories(temporaryFile.resolve("entry"));
  }

  @AfterEach
  void stopUnwritableNodes() throws Exception {
    new NodeProcesses(unwritable).stopNodes(unwritable.listNodeNames());
  }

  @Test
  void shouldCountANodeThatCannotWriteTheRevisionAsUnreachable() {
    moveNode("gateway-1");
    assertThat(commands.runInProcess("add-node matching-4").assertSuccess().stderr())
        .contains("warning: gateway-1 cannot store the revision", "Published revision 1");
    assertThat(commands.runInProcess("remove-node matching-4").assertSuccess().stderr())
        .contains("Removed matching-4");
  }

  @Test
  void shouldRouteOrdersToNodesThatTheGatewayCannotRecord() throws Exception {
    moveNode("gateway-1");
    commands.runInProcess("add-node matching-4").assertSuccess();
    commands.runInProcess("move 0 --from matching-1 --to matching-4").assertSuccess();
    submitOrder("added");

    commands.runInProcess("down matching-4").assertSuccess();
    String address = new PortAllocator().allocatePort().listen().toString();
    commands.runInProcess("replace matching-4 --address", address);
    commands.runInProcess("up matching-4").assertSuccess();
    submitOrder("replaced");

    PathUtils.deleteDirectory(temporaryFile);
    Polling.waitUntil(
        "the gateway stores the replacement",
        () -> contentOf(unwritable.getConfigFile().toFile()).contains(address));
  }

  @Test
  void shouldRemoveALeaderThatCannotWriteTheRevision() throws Exception {
    moveNode("matching-1");
    waitForLeader("matching-1");
    commands.runInProcess("add-node matching-4").assertSuccess();

    commands
        .runInProcess("remove-node matching-1 --timeout", Polling.TIMEOUT.toSeconds())
        .assertSuccess();

    commands.assertAuditPasses();
  }

  private void moveNode(String name) {
    commands.runInProcess("down", name).assertSuccess();
    new Commands(unwritable.root()).runInProcess("up", name).assertSuccess();
  }

  /** Leadership moves only to a node that the gateway reaches. */
  private void waitForLeader(String name) throws InterruptedException {
    Polling.waitForValue(
        name + " leads the shard",
        () -> commands.runInProcess("status --format json").parseJson(),
        status ->
            status.at("/shards/0/leader").asText().equals(name)
                && status.get("problems").isEmpty());
  }

  /** Submits the order while matching-4 leads the shard. */
  private void submitOrder(String clientOrderId) throws Exception {
    waitForLeader("matching-4");
    Path orderFile = writeOrderFile("1," + clientOrderId + ",new,RV0001,buy,limit,day,1,1,\n");
    commands
        .runInProcess("replay", orderFile, "--timeout", Polling.TIMEOUT.toSeconds())
        .assertSuccess();
  }
}
