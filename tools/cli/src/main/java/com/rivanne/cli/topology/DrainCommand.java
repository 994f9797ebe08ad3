package com.rivanne.cli.topology;

import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.orchestration.TopologyChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code rivanne drain}. */
@Command(name = "drain", description = "Move all replicas off matching nodes, which may be dead.")
public final class DrainCommand extends TopologyCommand {
  @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes' names.")
  List<String> nodeNames = new ArrayList<>();

  @Override
  void applyChange(TopologyChange change, OperatorConnection connection)
      throws IOException, InterruptedException {
    drainNodes(change, nodeNames.stream().map(change::getMatchingNode).toList());
  }
}
