package com.rivanne.cli.recovery;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.Deployment;
import com.rivanne.console.CommandException;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.recovery.RecoveryPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Stops a recovery while a node would still admit the replaced processes of a recovered group. */
final class ReplacementCheck {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private ReplacementCheck() {}

  static void checkReplacements(OperatorConnection connection, RecoveryPlan plan)
      throws IOException {
    Deployment current = connection.getDeployment();
    List<NodeConfig> replacedNodes =
        plan.survivors().stream()
            .flatMap(survivor -> survivor.replicas().stream())
            .distinct()
            .filter(node -> current.getAddresses(node).incarnation() > 0)
            .toList();
    if (replacedNodes.isEmpty()) {
      return;
    }
    List<String> problems =
        findProblems(
            current,
            replacedNodes,
            connection.getTopology().readDeployments(current.config().nodes(), REQUEST_TIMEOUT));
    if (!problems.isEmpty()) {
      throw new CommandException(
          "a replaced process could still be admitted, so no data was changed:\n  "
              + String.join("\n  ", problems));
    }
  }

  /** {@code deploymentsByNode} omits the nodes that did not answer. */
  static List<String> findProblems(
      Deployment current,
      List<NodeConfig> replacedNodes,
      Map<NodeConfig, Deployment> deploymentsByNode) {
    List<String> problems = new ArrayList<>();
    // Only then can the old ledger be unanimous, and pass the fence of a shard that admits it. A
    // restore raises incarnations too, but draws no replacement ID.
    boolean isWholeLedgerReplaced =
        current.config().getNodes(Role.LEDGER).stream()
            .allMatch(
                node ->
                    replacedNodes.contains(node) && current.getAddresses(node).replacementId() > 0);
    for (NodeConfig node : current.config().nodes()) {
      Deployment stored = deploymentsByNode.get(node);
      if (stored == null) {
        if (isWholeLedgerReplaced && node.role() == Role.MATCHING) {
          problems.add(
              node.name()
                  + " is down and may know only replaced ledger nodes; start or replace it");
        }
        continue;
      }
      for (NodeConfig replaced : replacedNodes) {
        if (stored.config().findNode(replaced.id()).isPresent()
            && stored.getAddresses(replaced).incarnation()
                < current.getAddresses(replaced).incarnation()) {
          problems.add(
              "%s has missed a replacement; run 'rivanne replace %s'"
                  .formatted(node.name(), replaced.name()));
        }
      }
    }
    return problems;
  }
}
