package com.rivanne.cli.topology;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.console.ExitCode;
import com.rivanne.deployment.planning.PlacementPlanner;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.orchestration.TopologyChange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The base of the commands that change a running cluster's nodes or replicas. */
abstract class TopologyCommand extends ClusterCommand {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description =
          "How long to wait; after a timeout, repeat the command to complete the change (default: 3600).")
  Duration timeout = Duration.ofHours(1);

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      applyChange(new TopologyChange(connection, getErr()), connection);
    }
    return ExitCode.SUCCESS;
  }

  abstract void applyChange(TopologyChange change, OperatorConnection connection)
      throws IOException, InterruptedException;

  final void drainNodes(TopologyChange change, List<NodeConfig> nodes)
      throws IOException, InterruptedException {
    PlacementPlanner planner = change.createPlanner(nodes);
    nodes.forEach(planner::drainNode);
    executePlan(change, planner);
  }

  final void executePlan(TopologyChange change, PlacementPlanner planner)
      throws IOException, InterruptedException {
    change.moveReplicas(planner.getResult(), timeout);
  }
}
