package com.rivanne.cli.topology;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.Deployment;
import com.rivanne.console.CommandException;
import com.rivanne.orchestration.NodeProcesses;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.orchestration.TopologyChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code rivanne remove-node}. */
@Command(
    name = "remove-node",
    description = {
      "Drain matching nodes, which may be dead, and remove them from the cluster.",
      "Stops those that this cluster directory has started."
    })
public final class RemoveNodeCommand extends TopologyCommand {
  @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes' names.")
  List<String> nodeNames = new ArrayList<>();

  @Override
  void applyChange(TopologyChange change, OperatorConnection connection)
      throws IOException, InterruptedException {
    List<NodeConfig> removedNodes = nodeNames.stream().map(change::getMatchingNode).toList();
    drainNodes(change, removedNodes);

    Deployment deployment = change.getDeployment();
    ClusterConfig config = deployment.config();
    if (removedNodes.stream().anyMatch(node -> !config.getGroupIds(node.id()).isEmpty())) {
      throw new CommandException(
          "revision " + config.revision() + " has moved replicas back; run one command at a time");
    }
    long stoppedCount = new NodeProcesses(getClusterDirectory()).stopNodes(nodeNames);
    List<NodeConfig> remainingNodes =
        config.nodes().stream().filter(node -> !removedNodes.contains(node)).toList();
    change.publishRevision(
        deployment.withConfig(
            config.withTopology(config.revision(), remainingNodes, config.shardReplicas())));
    getErr()
        .printf(
            "Removed %s; %sits data directory can be deleted%n",
            String.join(", ", nodeNames),
            stoppedCount < nodeNames.size() ? "once it is stopped, " : "");
  }
}
