package com.rivanne.replication.host;

import com.rivanne.raft.Membership;
import com.rivanne.raft.Placement;
import com.rivanne.replication.disk.PlacementFile;
import com.rivanne.replication.disk.PlacementFile.Span;
import com.rivanne.replicationapi.Topology;
import com.rivanne.replicationapi.TopologyView;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * A view that records since which revision each group's placement has not changed, and keeps that
 * across restarts. A revision that the node has not seen counts as a change of every group.
 * Thread-safe.
 */
final class PlacementHistory implements TopologyView {
  private final TopologyView source;
  private final PlacementFile file;
  private final Executor fileWorker;
  // By group ID. Each ends at latestRevision.
  private List<Span> spans;
  private volatile int latestRevision;

  /** Reads {@code file}, and so blocks. */
  PlacementHistory(TopologyView source, PlacementFile file, Executor fileWorker) {
    this.source = source;
    this.file = file;
    this.fileWorker = fileWorker;
    spans = file.readSpans();
    updateSpans(source.getConfig());
  }

  @Override
  public Topology getConfig() {
    Topology topology = source.getConfig();
    if (topology.revision() > latestRevision) {
      recordRevision(topology);
    }
    return topology;
  }

  private synchronized void recordRevision(Topology topology) {
    if (topology.revision() > latestRevision) {
      updateSpans(topology);
    }
  }

  private void updateSpans(Topology topology) {
    List<Span> updated =
        IntStream.range(0, topology.getMovableGroupCount())
            .mapToObj(groupId -> extendSpan(groupId, topology))
            .toList();
    // No question concerns revision 0: a target is at least that old.
    if (topology.revision() > 0 && !updated.equals(spans)) {
      fileWorker.execute(() -> file.writeSpans(updated));
    }
    spans = updated;
    latestRevision = topology.revision();
  }

  private Span extendSpan(int groupId, Topology topology) {
    int revision = topology.revision();
    List<Integer> nodeIds = topology.getReplicaNodeIds(groupId);
    if (groupId < spans.size()) {
      Span span = spans.get(groupId);
      if (span.nodeIds().equals(nodeIds)
          && (revision == span.lastRevision() || revision == span.lastRevision() + 1)) {
        return new Span(span.firstRevision(), revision, nodeIds);
      }
    }
    return new Span(revision, revision, nodeIds);
  }

  /**
   * Returns {@code membership} with the latest revision in its target if every revision after the
   * target's is known to have the same nodes, and otherwise unchanged.
   */
  synchronized Membership advanceTargetRevision(int groupId, Membership membership) {
    Placement target = membership.target();
    Span span = spans.get(groupId);
    if (span.lastRevision() <= target.revision()
        || span.firstRevision() > target.revision() + 1
        || !span.nodeIds().equals(target.nodeIds())) {
      return membership;
    }
    return membership.withTarget(new Placement(span.lastRevision(), target.nodeIds()));
  }
}
