package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.DeferredFormats;
import com.rivanne.configuration.Deployment;
import com.rivanne.orchestration.NodeProcesses;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A machine has a marker that defers the format of a node which has since run elsewhere. */
class ObsoleteFormatTest extends UpFixture {
  @Test
  void shouldRefuseToFormatANodeWhoseGroupsHaveRun() throws Exception {
    commands.runInProcess("up --shards 1 --gateways 1 --firms 10").assertSuccess();
    var cluster = new ClusterDirectory(commands.clusterDirectory());
    List<String> nodeNames = List.of("matching-1");
    new NodeProcesses(cluster).stopNodes(nodeNames);
    Path dataDirectory = cluster.getDataDirectory("matching-1");
    Files.move(dataDirectory, directory.resolve("lost"));
    Deployment deployment = ClusterFileReader.readDeployment(cluster);
    new DeferredFormats(cluster, deployment).addNode(deployment.selectNodes(nodeNames).getFirst());

    assertThat(commands.runInProcess("format matching-1").assertExitCode(1).stderr())
        .contains("already formatted");

    assertThat(dataDirectory).doesNotExist();
  }
}
