package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.orchestration.TopologyChange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DrainTargetTest extends UpFixture {
  @Test
  void shouldNotDrainIntoAnEmptyNodeThatLacksSpace() throws Exception {
    ClusterDirectory cluster = startClusterWithEmptyNodes(1);

    commands
        .runInProcess("drain matching-1 --timeout", Polling.TIMEOUT.toSeconds())
        .assertSuccess();

    var deployment = ClusterFileReader.readDeployment(cluster);
    assertThat(deployment.config().getReplicaNodeIds(0))
        .contains(deployment.getNode("matching-5").id());
  }

  @Test
  void shouldNotRebalanceIntoAnEmptyNodeThatLacksSpace() throws Exception {
    ClusterDirectory cluster = startClusterWithEmptyNodes(2);

    commands.runInProcess("rebalance --timeout", Polling.TIMEOUT.toSeconds()).assertSuccess();

    var deployment = ClusterFileReader.readDeployment(cluster);
    assertThat(deployment.config().getGroupIds(deployment.getNode("matching-4").id())).isEmpty();
    assertThat(deployment.config().getGroupIds(deployment.getNode("matching-5").id())).isNotEmpty();
  }

  @Test
  void shouldStartNoSecondMoveOfAShardAfterAnInterruptedOne() throws Exception {
    var cluster = new ClusterDirectory(commands.clusterDirectory());
    commands.runInProcess("up --firms 10 --shards 1").assertSuccess();
    commands.runInProcess("add-node matching-4 --zone zone-1").assertSuccess();
    commands.runInProcess("add-node matching-5 --zone zone-2").assertSuccess();
    commands.runInProcess("down matching-4").assertSuccess();
    List<Integer> interruptedIds = listNodeIds(cluster, "matching-4", "matching-2", "matching-3");
    try (OperatorConnection connection = OperatorConnection.open(cluster)) {
      new TopologyChange(connection, new PrintWriter(Writer.nullWriter()))
          .publishRevision(connection.getDeployment().withShardReplicas(List.of(interruptedIds)));
    }

    commands.runInProcess("drain matching-2 --timeout 1").assertExitCode(1);
    assertThat(readReplicaIds(cluster)).containsExactlyInAnyOrderElementsOf(interruptedIds);

    // The move to a dead node can still be withdrawn.
    commands
        .runInProcess("drain matching-4 --timeout", Polling.TIMEOUT.toSeconds())
        .assertSuccess();
    assertThat(readReplicaIds(cluster)).doesNotContain(interruptedIds.getFirst());
  }

  private static List<Integer> listNodeIds(ClusterDirectory cluster, String... names)
      throws IOException {
    var deployment = ClusterFileReader.readDeployment(cluster);
    return Stream.of(names).map(name -> deployment.getNode(name).id()).toList();
  }

  private static List<Integer> readReplicaIds(ClusterDirectory cluster) throws IOException {
    return ClusterFileReader.readDeployment(cluster).config().getReplicaNodeIds(0);
  }

  /** Adds matching-4, which is below its reserve, and matching-5, which is not. */
  private ClusterDirectory startClusterWithEmptyNodes(int shardCount) throws Exception {
    var cluster = new ClusterDirectory(commands.clusterDirectory());
    commands.runInProcess("up --gateways 1 --firms 10 --shards", shardCount).assertSuccess();
    // A node reads its reserve at its start.
    writeReserve(cluster, Integer.MAX_VALUE);
    commands.runInProcess("add-node matching-4").assertSuccess();
    writeReserve(cluster, 0);
    commands.runInProcess("add-node matching-5").assertSuccess();
    commands.runInProcess("up").assertSuccess();
    return cluster;
  }

  private static void writeReserve(ClusterDirectory cluster, int reserveMib) throws Exception {
    Files.writeString(
        cluster.getConfigFile(),
        Files.readString(cluster.getConfigFile())
            .replaceFirst("min_free_disk_mib = .*", "min_free_disk_mib = " + reserveMib));
  }
}
