package com.rivanne.cli.topology;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.security.CredentialFiles;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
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
      "Drain matching nodes or gateways, which may be dead, and remove them from the cluster.",
      "Stops those that this cluster directory has started."
    })
public final class RemoveNodeCommand extends TopologyCommand {
  @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes' names.")
  List<String> nodeNames = new ArrayList<>();

  @Override
  void applyChange(TopologyChange change, OperatorConnection connection)
      throws IOException, InterruptedException {
    List<NodeConfig> removedNodes = change.getDeployment().selectNodes(nodeNames);
    List<NodeConfig> gateways = selectRole(removedNodes, Role.GATEWAY);
    List<NodeConfig> matchingNodes = selectRole(removedNodes, Role.MATCHING);
    List<NodeConfig> ledgerNodes = selectRole(removedNodes, Role.LEDGER);
    if (!ledgerNodes.isEmpty()) {
      throw new InputException(
          ledgerNodes.getFirst().name()
              + " is not a matching node or a gateway; use 'rivanne replace' to move it");
    }
    var gatewayRemoval = new GatewayRemoval(connection, gateways, getErr());
    gatewayRemoval.checkRemainingGateways();
    if (!matchingNodes.isEmpty()) {
      drainNodes(change, matchingNodes);
    }
    Deployment deployment = change.getDeployment();
    ClusterConfig config = deployment.config();
    if (removedNodes.stream().anyMatch(node -> !config.getGroupIds(node.id()).isEmpty())) {
      throw new CommandException(
          "revision " + config.revision() + " has moved replicas back; run one command at a time");
    }
    long stoppedCount = gatewayRemoval.stopGateways();
    stoppedCount += new NodeProcesses(getClusterDirectory()).stopNodes(nodeNames);
    change.publishRevision(deployment.withoutNodes(removedNodes));
    if (!gateways.isEmpty()) {
      new CredentialFiles(getClusterDirectory(), change.getDeployment()).refreshAllFiles();
    }
    getErr()
        .printf(
            "Removed %s; %sits data directory can be deleted%n",
            String.join(", ", nodeNames),
            stoppedCount < nodeNames.size() ? "once it is stopped, " : "");
  }

  private static List<NodeConfig> selectRole(List<NodeConfig> nodes, Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }
}
