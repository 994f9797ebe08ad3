package com.rivanne.simulation;

import com.rivanne.cluster.Role;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.codec.ClusterVersions;
import java.util.List;

/**
 * Upgrades and rolls back nodes whenever they start. The next release is this one with a further
 * cluster version, which changes no rule.
 */
final class MixedReleases {
  static final int NEXT_VERSION = ClusterVersions.LATEST + 1;

  private static final int NEXT_RELEASE_PERCENT = 75;

  private final RunContext run;
  private final SimulatedCluster cluster;

  /** Call before the nodes first start. */
  MixedReleases(RunContext run, SimulatedCluster cluster) {
    this.run = run;
    this.cluster = cluster;
    Choices choices = run.createChoices();
    for (SimulatedNode node : cluster.getNodes()) {
      node.setMaxVersionSource(
          () -> choices.drawPercent(NEXT_RELEASE_PERCENT) ? NEXT_VERSION : ClusterVersions.LATEST);
    }
  }

  /** Restarts every node that still runs this release with the next one. */
  void finishUpgrade() {
    for (SimulatedNode node : listReplicaNodes()) {
      if (node.getLatestGroups().stream()
          .anyMatch(group -> group.compatibility().isVersionUnsupported())) {
        run.coverage().countEvent("node refused a cluster version");
      }
      node.setMaxVersionSource(() -> NEXT_VERSION);
      if (node.getMaxClusterVersion() < NEXT_VERSION) {
        node.restartProcess();
      }
    }
  }

  boolean hasNextVersionStarted() {
    return listReplicaNodes().stream()
        .flatMap(node -> node.getLatestGroups().stream())
        .map(GroupStatus::compatibility)
        .allMatch(replica -> replica.clusterVersion() == NEXT_VERSION);
  }

  private List<SimulatedNode> listReplicaNodes() {
    return cluster.getNodes().stream().filter(node -> node.getRole() != Role.GATEWAY).toList();
  }
}
