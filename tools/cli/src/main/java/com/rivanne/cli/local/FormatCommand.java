package com.rivanne.cli.local;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.LayoutGuard;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.orchestration.ClusterSetup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code rivanne format}. */
@Command(
    name = "format",
    description = {
      "Create the data directories of a new cluster on this machine.",
      "Needed once before 'node'; 'up' does it by itself. Never deletes data."
    })
public final class FormatCommand extends ClusterCommand {
  @Parameters(
      paramLabel = "NODE",
      description = "All nodes of this machine (default: those with a local address).")
  List<String> nodeNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Deployment deployment = ClusterFileReader.readDeployment(getClusterDirectory());
    List<NodeConfig> nodes =
        nodeNames.isEmpty()
            ? deployment.selectLocalNodes(nodeNames)
            : deployment.selectNodes(nodeNames);
    if (nodes.isEmpty()) {
      throw new CommandException("no node has an address on this machine; name the nodes");
    }
    if (!new ClusterSetup(getClusterDirectory()).formatNodes(deployment, nodes)) {
      throw new CommandException(
          "this cluster is already formatted; a node without data copies it from its peers");
    }
    LayoutGuard.checkLayout(getClusterDirectory());
    getErr()
        .println("Formatted " + String.join(", ", nodes.stream().map(NodeConfig::name).toList()));
    return ExitCode.SUCCESS;
  }
}
