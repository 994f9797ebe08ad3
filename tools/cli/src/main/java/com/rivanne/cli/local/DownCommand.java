package com.rivanne.cli.local;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.console.ExitCode;
import com.rivanne.orchestration.NodeProcesses;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code rivanne down}. */
@Command(name = "down", description = "Stop the local nodes and keep their data.")
public final class DownCommand extends ClusterCommand {
  @Parameters(paramLabel = "NODE", description = "Stop only these nodes.")
  List<String> nodeNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = getClusterDirectory().requireCluster();
    long stoppedCount = new NodeProcesses(directory).stopNodes(selectNodeNames(directory));
    getErr()
        .printf(
            "Stopped %d %s; the data is kept in %s%n",
            stoppedCount, stoppedCount == 1 ? "node" : "nodes", directory.root());
    return ExitCode.SUCCESS;
  }

  /** Stopping all nodes works even while {@code cluster.toml} has a mistake. */
  private List<String> selectNodeNames(ClusterDirectory directory) throws IOException {
    return nodeNames.isEmpty()
        ? directory.listNodeNames()
        : ClusterFileReader.readDeployment(directory).selectLocalNodes(nodeNames).stream()
            .map(NodeConfig::name)
            .toList();
  }
}
