package com.rivanne.replication.host;

import com.rivanne.raft.RaftReplica;
import com.rivanne.replication.loop.LoopContext;
import com.rivanne.replication.machine.StateMachineLifecycle;
import com.rivanne.replication.snapshot.SnapshotDownload;
import com.rivanne.replication.snapshot.SpaceProbe;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the downloads that would free disk space. A replica that saves space drops all entries,
 * including those that delete files, so only its leader's snapshot can tell it of a deletion. Owned
 * by one event loop, whose replicas it probes one at a time.
 */
final class SpaceReclaimer {
  private static final long ROUND_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final LoopContext context;
  // The live list of the loop's replicas.
  private final List<HostedReplica> replicas;
  // The rest of the current round. While probe is not null, it belongs to the head.
  private final Queue<HostedReplica> pendingReplicas = new ArrayDeque<>();
  private final Set<HostedReplica> reclaimingReplicas = new HashSet<>();
  private @Nullable SpaceProbe probe;
  private long roundTimeNs;

  SpaceReclaimer(LoopContext context, List<HostedReplica> replicas) {
    this.context = context;
    this.replicas = replicas;
    roundTimeNs = context.loop().getTimeNs();
  }

  /** Returns whether {@code replica} may download although it saves space. */
  boolean isReclaiming(HostedReplica replica) {
    return reclaimingReplicas.contains(replica);
  }

  /** Called periodically. */
  void probeReplicas() {
    reclaimingReplicas.removeIf(
        replica -> !replicas.contains(replica) || replica.getLifecycle().getDriver() != null);
    long nowNs = context.loop().getTimeNs();
    if (probe != null) {
      SpaceProbe.Result result = probe.pollResult();
      if (result == null) {
        return;
      }
      probe = null;
      roundTimeNs = nowNs;
      applyResult(pendingReplicas.remove(), result);
    } else if (nowNs - roundTimeNs >= ROUND_INTERVAL_NS) {
      roundTimeNs = nowNs;
      pendingReplicas.addAll(replicas);
    }
    pendingReplicas.removeIf(replica -> !needsProbe(replica));
    HostedReplica next = pendingReplicas.peek();
    if (next != null) {
      probe =
          new SpaceProbe(
              context,
              next.getGroupId(),
              next.getRaft().getLeaderId(),
              next.getLifecycle().getAppliedIndex() + 1,
              next.getLifecycle().getStore());
    }
  }

  private void applyResult(HostedReplica replica, SpaceProbe.Result result) {
    if (!needsProbe(replica)) {
      return;
    }
    SnapshotDownload download = replica.getLifecycle().getDownload();
    int leaderId = replica.getRaft().getLeaderId();
    if (download != null && result != SpaceProbe.Result.UNUSABLE) {
      download.discardTarget();
      download.preferSource(leaderId);
    }
    if (result == SpaceProbe.Result.FREES_SPACE) {
      reclaimingReplicas.add(replica);
      replica.getLifecycle().requestDownload(leaderId);
    } else {
      reclaimingReplicas.remove(replica);
    }
  }

  private boolean needsProbe(HostedReplica replica) {
    // A replica that is not in the list may belong to another thread.
    if (!replicas.contains(replica)
        || replica.getRaft().isLeader()
        || replica.getRaft().getLeaderId() == RaftReplica.NO_LEADER
        || context.getCluster().findNode(replica.getRaft().getLeaderId()).isEmpty()) {
      return false;
    }
    StateMachineLifecycle lifecycle = replica.getLifecycle();
    SnapshotDownload download = lifecycle.getDownload();
    return download == null
        ? replica.isSavingSpace() && lifecycle.getDriver() != null && !lifecycle.isInDryRun()
        : !download.isAttemptActive() && (replica.isSavingSpace() || download.exceedsFreeSpace());
  }
}
