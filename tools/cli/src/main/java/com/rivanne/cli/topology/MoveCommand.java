package com.rivanne.cli.topology;

import com.rivanne.console.InputException;
import com.rivanne.deployment.planning.PlacementPlanner;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.orchestration.TopologyChange;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne move}. */
@Command(name = "move", description = "Move one replica of a shard to another matching node.")
public final class MoveCommand extends TopologyCommand {
  @Parameters(paramLabel = "SHARD", description = "The shard's number.")
  int shard;

  @Option(
      names = "--from",
      paramLabel = "NODE",
      required = true,
      description = "A node that has a replica.")
  String sourceName = "";

  @Option(
      names = "--to",
      paramLabel = "NODE",
      required = true,
      description = "The node that gets it.")
  String targetName = "";

  @Override
  void applyChange(TopologyChange change, OperatorConnection connection)
      throws IOException, InterruptedException {
    int shardCount = change.getDeployment().config().getShardCount();
    InputException.checkRange("SHARD", shard, 0, shardCount - 1);
    PlacementPlanner planner = change.createPlanner(List.of());
    planner.moveReplica(
        shard, change.getMatchingNode(sourceName), change.getMatchingNode(targetName));
    executePlan(change, planner);
  }
}
