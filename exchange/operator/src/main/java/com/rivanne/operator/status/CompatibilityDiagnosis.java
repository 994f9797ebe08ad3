package com.rivanne.operator.status;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.GroupNames;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.replicationapi.Compatibility;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Explains why replicas do not run the same rules as the rest of their groups. */
final class CompatibilityDiagnosis {
  private CompatibilityDiagnosis() {}

  /** Returns a sentence about the nodes that refuse this process, if there are any. */
  static Optional<String> findReleaseConflict(List<NodeReport> reports) {
    List<NodeConfig> nodes =
        reports.stream().filter(NodeReport::hasIncompatibleRelease).map(NodeReport::node).toList();
    if (nodes.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "the release of %s cannot run together with this one; to upgrade, stop every node ('rivanne down') and start it with the newer release"
            .formatted(Diagnosis.formatNodes(nodes)));
  }

  /** Returns one sentence for each cause that affects replicas of the node of {@code report}. */
  static List<String> describeProblems(NodeReport report) {
    Map<String, List<Integer>> groupIdsByCause = new LinkedHashMap<>();
    for (GroupStatus group : report.getGroups()) {
      String cause = findCause(group.compatibility());
      if (cause != null) {
        groupIdsByCause.computeIfAbsent(cause, _ -> new ArrayList<>()).add(group.groupId());
      }
    }
    return groupIdsByCause.entrySet().stream()
        .map(
            entry ->
                report.node().name()
                    + " "
                    + entry.getKey().formatted(formatGroups(entry.getValue())))
        .toList();
  }

  /** Returns a template with a placeholder for the groups, or null without a problem. */
  private static @Nullable String findCause(Compatibility replica) {
    if (replica.hasDiverged()) {
      return "has halted %s, whose state differs from the majority's; check the node's release and"
          + " hardware, move its data directory aside and start it again";
    }
    if (replica.isVersionUnsupported()) {
      return "has halted %s: " + replica.describeHalt() + "; start it with a newer release";
    }
    return replica.differingNodeIds().isEmpty()
        ? null
        : "has another state of %s than a peer; if this lasts, start every replica, so that a"
            + " majority can decide, and compare the nodes' releases";
  }

  private static String formatGroups(List<Integer> groupIds) {
    return groupIds.contains(ClusterConfig.LEDGER_GROUP_ID)
        ? "the ledger"
        : GroupNames.formatShards(groupIds);
  }
}
