package com.rivanne.replication.host;

import com.rivanne.raft.Membership;
import com.rivanne.raft.Placement;
import com.rivanne.replicationapi.Topology;
import com.rivanne.replicationapi.TopologyView;
import java.util.Arrays;

/**
 * A view that records since which revision each group's placement has not changed. A revision that
 * no call of {@link #getConfig} returned counts as a change of every group. Thread-safe.
 */
final class PlacementHistory implements TopologyView {
  private final TopologyView source;
  // By group ID: every revision from this one through that of latest has the same placement.
  private final int[] firstRevisions;
  private volatile Topology latest;

  PlacementHistory(TopologyView source) {
    this.source = source;
    latest = source.getConfig();
    firstRevisions = new int[latest.getMovableGroupCount()];
    Arrays.fill(firstRevisions, latest.revision());
  }

  @Override
  public Topology getConfig() {
    Topology topology = source.getConfig();
    if (topology.revision() > latest.revision()) {
      recordRevision(topology);
    }
    return topology;
  }

  private synchronized void recordRevision(Topology topology) {
    if (topology.revision() <= latest.revision()) {
      return;
    }
    for (int groupId = 0; groupId < firstRevisions.length; groupId++) {
      if (topology.revision() != latest.revision() + 1
          || !topology.getReplicaNodeIds(groupId).equals(latest.getReplicaNodeIds(groupId))) {
        firstRevisions[groupId] = topology.revision();
      }
    }
    latest = topology;
  }

  /**
   * Returns {@code membership} with the latest revision in its target if every revision after the
   * target's is known to have the same nodes, and otherwise unchanged.
   */
  synchronized Membership advanceTargetRevision(int groupId, Membership membership) {
    Placement target = membership.target();
    if (latest.revision() <= target.revision()
        || firstRevisions[groupId] > target.revision() + 1
        || !latest.getReplicaNodeIds(groupId).equals(target.nodeIds())) {
      return membership;
    }
    return new Membership(
        membership.term(),
        membership.version(),
        membership.voterIds(),
        membership.learnerIds(),
        new Placement(latest.revision(), target.nodeIds()));
  }
}
