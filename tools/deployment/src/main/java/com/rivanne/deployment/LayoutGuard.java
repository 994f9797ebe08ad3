package com.rivanne.deployment;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.console.InputException;
import com.rivanne.storage.local.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Refuses configuration edits that would change the meaning of stored data. A replica that is moved
 * without a new revision would stay where it is, and sorting the instrument file would rename every
 * position.
 */
public final class LayoutGuard {
  private static final Pattern REVISION_CONSTRAINT = Pattern.compile(".* in revision (\\d+)");

  private LayoutGuard() {}

  /**
   * Checks the configuration against the constraints recorded earlier, and records any new ones.
   */
  public static void checkLayout(ClusterDirectory directory) throws IOException {
    Path file = directory.getLayoutFile();
    try (var _ = directory.lockFiles()) {
      // A copy from before the lock could be older than what another process has recorded since.
      ClusterConfig config = ClusterFileReader.readDeployment(directory).config();
      Set<String> constraints = listConstraints(config);
      List<String> recordedConstraints =
          FileStatus.exists(file) ? Files.readAllLines(file) : List.of();
      for (String constraint : recordedConstraints) {
        Matcher scope = REVISION_CONSTRAINT.matcher(constraint);
        boolean isSuperseded =
            scope.matches() && Long.parseLong(scope.group(1)) < config.revision();
        if (!constraints.contains(constraint) && !isSuperseded) {
          throw new InputException(
              "the stored data requires that %s; undo the edit of %s or %s"
                  .formatted(
                      constraint,
                      directory.getConfigFile(),
                      directory.getInstrumentFile().getFileName()));
        }
      }
      if (!constraints.equals(Set.copyOf(recordedConstraints))) {
        DurableFiles.writeFile(file, String.join("\n", constraints) + "\n");
      }
    }
  }

  private static Set<String> listConstraints(ClusterConfig config) {
    Set<String> constraints = new LinkedHashSet<>();
    String scope = " in revision " + config.revision();
    constraints.add("the shard count is " + config.getShardCount());
    for (NodeConfig node : config.nodes()) {
      if (node.role() != Role.GATEWAY) {
        constraints.add("node " + node.id() + " is " + node.name() + scope);
      }
    }
    constraints.add("the ledger is on " + formatReplicas(config, ClusterConfig.LEDGER_GROUP_ID));
    for (int shard = 0; shard < config.getShardCount(); shard++) {
      constraints.add("shard " + shard + " is on " + formatReplicas(config, shard) + scope);
    }
    for (InstrumentConfig instrument : config.instruments()) {
      constraints.add(
          "instrument %s is %s on shard %s"
              .formatted(instrument.id(), instrument.symbol(), instrument.shard()));
    }
    return constraints;
  }

  /** The names are sorted, because the preferred leader may change. */
  private static String formatReplicas(ClusterConfig config, int groupId) {
    return config.getReplicaNodeIds(groupId).stream()
        .sorted()
        .map(nodeId -> config.getNode(nodeId).name())
        .collect(Collectors.joining(", "));
  }
}
