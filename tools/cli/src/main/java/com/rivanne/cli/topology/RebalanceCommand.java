package com.rivanne.cli.topology;

import com.rivanne.deployment.planning.PlacementPlanner;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.orchestration.TopologyChange;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code rivanne rebalance}. */
@Command(
    name = "rebalance",
    description =
        "Spread replicas over the running matching nodes, in proportion to their event loops.")
public final class RebalanceCommand extends TopologyCommand {
  @Override
  void applyChange(TopologyChange change, OperatorConnection connection)
      throws IOException, InterruptedException {
    PlacementPlanner planner = change.createPlanner(List.of());
    planner.rebalanceNodes();
    executePlan(change, planner);
  }
}
