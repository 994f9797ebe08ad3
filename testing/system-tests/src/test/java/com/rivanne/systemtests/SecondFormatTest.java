package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.DeferredFormats;
import com.rivanne.configuration.Deployment;
import java.io.IOException;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes of a cluster with one fill lose their disks, and are formatted again. */
class SecondFormatTest extends UpFixture {
  @BeforeEach
  void createFill() throws IOException {
    commands.runInProcess("up --shards 1 --gateways 1 --firms 10").assertSuccess();
    String rows = "1,a,new,RV0001,buy,limit,day,1,1,\n2,b,new,RV0001,sell,limit,day,1,1,\n";
    commands
        .runInProcess("replay", writeOrderFile(rows), "--timeout", Polling.TIMEOUT.toSeconds())
        .assertSuccess();
    commands.runInProcess("down matching-1 matching-2 matching-3").assertSuccess();
  }

  @Test
  void shouldRefuseTrustAndThenCopyTheDataOfThePeers() throws Exception {
    formatAgain("matching-1");
    commands.runInProcess("up matching-1").assertSuccess();

    assertThat(commands.runInProcess("trust matching-1").assertExitCode(1).stderr())
        .contains("matching-1 is newly formatted");
    assertThat(commands.runInProcess("status").stdout()).doesNotContain("rivanne recover");

    commands.runInProcess("up").assertSuccess();
    commands.assertAuditPasses();
    assertThat(commands.readFills()).hasSize(1);
  }

  @Test
  void shouldHaltAShardOfWhichTwoNodesWereFormattedAgain() throws Exception {
    formatAgain("matching-1");
    formatAgain("matching-2");
    commands.runInProcess("up matching-1 matching-2").assertSuccess();
    assertThat(commands.runInProcess("status").stdout()).contains("start matching-3");
    commands.runInProcess("down matching-1 matching-2").assertSuccess();

    commands.runInProcess("up matching-3").assertSuccess();
    commands.runInProcess("up matching-1 matching-2");

    Polling.waitUntil(
        "status reports the lost majority",
        () ->
            commands
                .runInProcess("status")
                .stdout()
                .contains("a majority has lost its data (matching-1, matching-2)"));
  }

  private void formatAgain(String nodeName) throws IOException {
    var cluster = new ClusterDirectory(commands.clusterDirectory());
    PathUtils.deleteDirectory(cluster.getDataDirectory(nodeName));
    Deployment deployment = ClusterFileReader.readDeployment(cluster);
    new DeferredFormats(cluster, deployment).addNode(deployment.getNode(nodeName));
    commands.runInProcess("format", nodeName).assertSuccess();
  }
}
