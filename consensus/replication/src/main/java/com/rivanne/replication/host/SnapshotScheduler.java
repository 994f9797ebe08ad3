package com.rivanne.replication.host;

import com.rivanne.replication.disk.LoopDisk;
import com.rivanne.replication.loop.ApplyScheduler;
import com.rivanne.replication.loop.LoopContext;
import com.rivanne.replication.snapshot.SnapshotDownload;
import com.rivanne.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Staggers the snapshots, log rewrites and snapshot downloads of one event loop's replicas.
 *
 * <p>Replicas take snapshots in turn, when they pin the oldest segment of the node's write-ahead
 * log or have the longest log on an event loop whose logs exceed 64 MiB together (16 MiB if the
 * snapshot is 20 s old, and 256 KiB for the loop's first snapshot, which warms that code up). That
 * bounds the replay after a restart, and the logs in memory: a small heap lowers the bound. A
 * follower that has fallen behind the leader's log downloads a fresh snapshot of a peer: its live
 * state and only the missing ends of those files. So does the follower with the largest backlog on
 * a loop that is over 32 MiB behind, because copying is cheaper than replay.
 */
public final class SnapshotScheduler {
  // The first capture of a process links its code, which holds the loop for about 20 ms. So it
  // comes
  // with the first trickle of requests, and not in a burst.
  public static final long FIRST_SNAPSHOT_LOG_BYTES = 256 << 10;

  static final int MAX_CONCURRENT_SAVES = 2;

  private static final int MAX_CONCURRENT_DOWNLOADS = 4;
  private static final long OLD_SNAPSHOT_AGE_NS = TimeUnit.SECONDS.toNanos(20);
  // The logs in memory reach back two snapshots, so they take up to twice this share of the heap.
  private static final int LOG_HEAP_DIVISOR = 12;
  private static final int LOW_RATE_DIVISOR = 4;
  private static final int MAX_REPLAY_DIVISOR = 2;
  private static final long MIN_SKIPPED_BYTES = 4 * ApplyScheduler.BATCH_BYTES;

  private final WriteAheadLog log;
  private final LoopDisk disk;
  private final long snapshotLogBytes;
  // The live list of the loop's replicas. Rotated at every call, so that no replica starves.
  private final List<HostedReplica> replicas;

  private final SpaceReclaimer reclaimer;
  private boolean hasStartedSave;

  SnapshotScheduler(WriteAheadLog log, LoopContext context, List<HostedReplica> replicas) {
    this.log = log;
    this.disk = context.disk();
    long loopHeapBytes = context.host().getMaxHeapBytes() / context.host().getEventLoops().size();
    this.snapshotLogBytes =
        Math.min(context.config().snapshotLogBytes(), loopHeapBytes / LOG_HEAP_DIVISOR);
    this.replicas = replicas;
    reclaimer = new SpaceReclaimer(context, replicas);
  }

  /** Called periodically. Starts at most one snapshot. */
  void startDueWork() {
    Collections.rotate(replicas, 1);
    startSave();
    startLogRewrites();
    reclaimer.probeReplicas();
    startDownloads();
  }

  private void startLogRewrites() {
    List<Integer> groupIds = log.getGroupsToRewrite();
    for (HostedReplica replica : replicas) {
      if (groupIds.contains(replica.getGroupId()) && !disk.isCongested()) {
        replica.rewriteLog();
      }
    }
  }

  private void startSave() {
    long saveCount =
        replicas.stream().filter(replica -> replica.getLifecycle().isSavingSnapshot()).count();
    hasStartedSave |= saveCount > 0;
    if (saveCount >= MAX_CONCURRENT_SAVES) {
      return;
    }
    List<Integer> pinningGroupIds = log.getPinningGroups();
    for (HostedReplica replica : replicas) {
      if (replica
          .getSnapshotRequests()
          .saveSnapshotIfDue(pinningGroupIds.contains(replica.getGroupId()))) {
        return;
      }
    }
    findReplicaWithExcessLog()
        .ifPresent(
            replica -> hasStartedSave |= replica.getSnapshotRequests().saveSnapshotIfDue(true));
  }

  /**
   * One thread replays the logs of all these replicas after a restart, so their sum is bounded. At
   * low rates, where snapshots are rare, a lower bound costs little.
   */
  private Optional<HostedReplica> findReplicaWithExcessLog() {
    ToLongFunction<HostedReplica> logBytes =
        replica ->
            replica.getLifecycle().isSavingSnapshot()
                ? 0
                : replica.getLifecycle().getLogBytesSinceSnapshot();
    long totalBytes = replicas.stream().mapToLong(logBytes).sum();
    boolean firstSaveDue = !hasStartedSave && totalBytes > FIRST_SNAPSHOT_LOG_BYTES;
    if (!firstSaveDue && totalBytes <= snapshotLogBytes / LOW_RATE_DIVISOR) {
      return Optional.empty();
    }
    long minAgeNs = firstSaveDue || totalBytes > snapshotLogBytes ? 0 : OLD_SNAPSHOT_AGE_NS;
    return replicas.stream()
        .filter(replica -> replica.getLifecycle().getSnapshotAgeNs() >= minAgeNs)
        .max(Comparator.comparingLong(logBytes));
  }

  private void startDownloads() {
    List<SnapshotDownload> downloads = new ArrayList<>();
    for (HostedReplica replica : replicas) {
      SnapshotDownload download = replica.getLifecycle().getDownload();
      if (download == null) {
        continue;
      }
      if ((replica.isSavingSpace() && !reclaimer.isReclaiming(replica))
          || download.exceedsFreeSpace()) {
        download.postponeAttempts();
      } else {
        downloads.add(download);
      }
    }
    if (!disk.isReserveExhausted()
        && replicas.stream().filter(replica -> replica.getLifecycle().getDriver() == null).count()
            < MAX_CONCURRENT_DOWNLOADS) {
      skipExcessBacklog();
    }
    downloads.forEach(SnapshotDownload::checkTimeout);
    long activeCount = downloads.stream().filter(SnapshotDownload::isAttemptActive).count();
    downloads.stream()
        .filter(download -> !download.isAttemptActive())
        .limit(Math.max(0, MAX_CONCURRENT_DOWNLOADS - activeCount))
        .forEach(SnapshotDownload::startAttempt);
  }

  /**
   * Replay gains on a leader only by the loop's spare time, while a download takes little of the
   * loop. So on a loop that is far behind, the follower with the largest backlog skips it.
   */
  private void skipExcessBacklog() {
    long backlogBytes = replicas.stream().mapToLong(HostedReplica::getRunnableBacklogBytes).sum();
    if (backlogBytes <= snapshotLogBytes / MAX_REPLAY_DIVISOR) {
      return;
    }
    replicas.stream()
        .max(Comparator.comparingLong(HostedReplica::getRunnableBacklogBytes))
        .filter(replica -> replica.getRunnableBacklogBytes() > MIN_SKIPPED_BYTES)
        .filter(HostedReplica::hasServingLeader)
        .ifPresent(
            replica -> replica.getLifecycle().requestDownload(replica.getRaft().getLeaderId()));
  }
}
