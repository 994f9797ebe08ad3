package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefusedTrustTest extends UpFixture {
  @Test
  void shouldTrustNoGroupOfANodeThatHasLostTheDataOfOne() throws Exception {
    var cluster = new ClusterDirectory(commands.clusterDirectory());
    commands.runInProcess("up --shards 2 --gateways 1 --firms 10").assertSuccess();
    Path snapshotFile = cluster.getDataDirectory("matching-2").resolve("shard-0/snapshot");
    for (int batch = 0; Files.notExists(snapshotFile); batch++) {
      submitOrders("batch-" + batch);
    }
    // These follow the release of the snapshot's entries in the log.
    submitOrders("last");
    commands.runInProcess("down").assertSuccess();
    Files.delete(snapshotFile);
    rebootMachine();
    commands.runInProcess("up matching-2").assertSuccess();

    CommandOutput output = commands.runInProcess("trust matching-2");

    assertThat(output.assertExitCode(1).stderr()).contains("matching-2 has lost data");
    try (OperatorConnection connection = OperatorConnection.open(cluster)) {
      var reports =
          new StatusCollector(connection.getSession(), Polling.TIMEOUT)
              .sendRequests(
                  List.of(connection.getDeployment().getNode("matching-2")),
                  StatusRequest.GET_STATUS);
      assertThat(reports.join().getFirst().getGroups())
          .filteredOn(group -> !group.damaged())
          .extracting(GroupStatus::phase)
          .containsExactly(GroupStatus.Phase.HANDSHAKE);
    }
  }

  /** RV0001 is on shard 0. */
  private void submitOrders(String idPrefix) throws IOException {
    String rows =
        IntStream.range(0, 5000)
            .mapToObj(index -> "1," + idPrefix + "-" + index + ",new,RV0001,buy,limit,day,1,1,\n")
            .collect(Collectors.joining());
    commands
        .runInProcess("replay", writeOrderFile(rows), "--timeout", Polling.TIMEOUT.toSeconds())
        .assertSuccess();
  }
}
