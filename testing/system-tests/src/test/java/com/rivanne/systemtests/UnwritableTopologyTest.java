package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.deployment.ClusterDirectory;
import com.rivanne.deployment.ClusterFileReader;
import com.rivanne.deployment.ConfigurationCopy;
import com.rivanne.orchestration.NodeProcesses;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnwritableTopologyTest extends UpFixture {
  @Test
  void shouldCountANodeThatCannotWriteTheRevisionAsUnreachable() throws Exception {
    commands.runInProcess("up --shards 1 --gateways 1 --firms 10").assertSuccess();
    commands.runInProcess("down gateway-1").assertSuccess();
    var source = new ClusterDirectory(commands.clusterDirectory());
    var unwritable = new ClusterDirectory(directory.resolve("unwritable"));
    ConfigurationCopy.writeFiles(
        ConfigurationCopy.readFiles(source), unwritable, ClusterFileReader.readDeployment(source));
    // A directory with an entry cannot be replaced by the temporary file.
    Files.createDirectories(unwritable.root().resolve("cluster.toml.tmp/entry"));
    try {
      new Commands(unwritable.root()).runInProcess("up gateway-1").assertSuccess();

      assertThat(commands.runInProcess("add-node matching-4").assertSuccess().stderr())
          .contains("warning: gateway-1 cannot store the revision", "Published revision 1");
      assertThat(commands.runInProcess("remove-node matching-4").assertSuccess().stderr())
          .contains("Removed matching-4");
    } finally {
      new NodeProcesses(unwritable).stopNodes(List.of("gateway-1"));
    }
  }
}
