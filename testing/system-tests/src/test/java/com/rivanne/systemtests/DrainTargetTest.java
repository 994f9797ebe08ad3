package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.deployment.ClusterDirectory;
import com.rivanne.deployment.ClusterFileReader;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class DrainTargetTest extends UpFixture {
  @Test
  void shouldNotDrainIntoAnEmptyNodeThatLacksSpace() throws Exception {
    var cluster = new ClusterDirectory(commands.clusterDirectory());
    commands.runInProcess("up --shards 1 --gateways 1 --firms 10").assertSuccess();
    // A node reads its reserve at its start.
    writeReserve(cluster, Integer.MAX_VALUE);
    commands.runInProcess("add-node matching-4").assertSuccess();
    writeReserve(cluster, 0);
    commands.runInProcess("add-node matching-5").assertSuccess();
    commands.runInProcess("up").assertSuccess();

    commands
        .runInProcess("drain matching-1 --timeout", Polling.TIMEOUT.toSeconds())
        .assertSuccess();

    var deployment = ClusterFileReader.readDeployment(cluster);
    assertThat(deployment.config().getReplicaNodeIds(0))
        .contains(deployment.getNode("matching-5").id());
  }

  private static void writeReserve(ClusterDirectory cluster, int reserveMib) throws Exception {
    Files.writeString(
        cluster.getConfigFile(),
        Files.readString(cluster.getConfigFile())
            .replaceFirst("min_free_disk_mib = .*", "min_free_disk_mib = " + reserveMib));
  }
}
