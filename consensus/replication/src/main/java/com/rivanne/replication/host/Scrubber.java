package com.rivanne.replication.host;

import com.rivanne.replication.loop.LoopContext;
import com.rivanne.replication.machine.StateMachineLifecycle;
import com.rivanne.replicationapi.Topology;
import com.rivanne.storage.Extent;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the snapshots and retained files of one event loop's replicas in an endless, paced
 * cycle, so that corruption of cold data is repaired before the other copies are corrupted too. One
 * step is in progress at a time, which alternates between the loop and a worker.
 *
 * <p>The scrubber reads up to 4 MiB/s for each event loop, or a sixteenth of that while the loop
 * appends over 512 KiB/s to the log. It does not cover bytes appended since a replica's last
 * snapshot, which the log can rebuild. It reads through the page cache, so it sees damage on the
 * medium only once the pages have been evicted. The write-ahead log has a scrubber of its own, at
 * the same rates for each node. It reads from the device and pauses for 5 s between passes, so a
 * pass over 512 MiB takes over 2 minutes.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long BYTES_PER_SECOND = 4L << 20;

  private final EventLoop loop;
  private final Topology cluster;
  private final Executor worker;
  private final ScrubPacer pacer;
  private final long minStepDelayNs;
  // The live list of the loop's replicas, which only the loop reads.
  private final List<HostedReplica> replicas;
  // The unverified extents of currentReplica, which are finished even if it leaves this loop.
  private final Queue<Extent> remainingExtents = new ArrayDeque<>();
  private @Nullable HostedReplica currentReplica;

  Scrubber(LoopContext context, List<HostedReplica> replicas) {
    this.loop = context.loop();
    this.cluster = context.getCluster();
    this.worker = context.host().createWorker("scrubber", WorkerKind.BACKGROUND);
    this.replicas = replicas;
    pacer = new ScrubPacer(loop.getTimeNs());
    minStepDelayNs = ScrubPacer.getMinStepDelayNs(context.host());
  }

  void startScrubbing() {
    loop.schedule(minStepDelayNs, this::startStep);
  }

  private void startStep() {
    long logBytes = replicas.stream().mapToLong(hosted -> hosted.getLoad().appendedBytes()).sum();
    if (!pacer.admitStep(loop.getTimeNs(), logBytes)) {
      startScrubbing();
      return;
    }
    if (remainingExtents.isEmpty()) {
      currentReplica = findNextReplica();
    }
    HostedReplica replica = currentReplica;
    if (replica == null) {
      startScrubbing();
      return;
    }
    long snapshotIndex = remainingExtents.isEmpty() ? replica.getLifecycle().getSnapshotIndex() : 0;
    worker.execute(
        () -> {
          long readBytes = remainingExtents.isEmpty() ? verifySnapshot(replica, snapshotIndex) : 0;
          while (readBytes < Extent.MAX_BYTES && !remainingExtents.isEmpty()) {
            readBytes += verifyNextExtent(replica);
          }
          long delayNs = TimeUnit.SECONDS.toNanos(readBytes) / BYTES_PER_SECOND;
          loop.execute(() -> loop.schedule(Math.max(minStepDelayNs, delayNs), this::startStep));
        });
  }

  /** Returns the replica with the next higher group ID, or else the one with the lowest. */
  private @Nullable HostedReplica findNextReplica() {
    int firstGroupId = currentReplica == null ? 0 : currentReplica.getGroupId() + 1;
    return replicas.stream()
        .min(
            Comparator.comparing((HostedReplica replica) -> replica.getGroupId() < firstGroupId)
                .thenComparingInt(HostedReplica::getGroupId))
        .orElse(null);
  }

  /** Queues the snapshot's extents, and returns the number of bytes read. */
  private int verifySnapshot(HostedReplica replica, long expectedIndex) {
    Snapshot snapshot = replica.getLifecycle().getStore().findIntactSnapshot();
    if (snapshot != null && snapshot.index() >= expectedIndex) {
      remainingExtents.addAll(snapshot.listExtents());
      return snapshot.state().length;
    }
    if (expectedIndex > 0) {
      LOG.warn("Replacing the corrupt snapshot of {}", cluster.getGroupName(replica.getGroupId()));
      replica
          .getExecutor()
          .execute(() -> replica.getSnapshotRequests().requestSnapshot(expectedIndex));
    }
    return 0;
  }

  /** Returns the number of bytes read. */
  private int verifyNextExtent(HostedReplica replica) {
    StateMachineLifecycle lifecycle = replica.getLifecycle();
    Extent extent = remainingExtents.remove();
    SnapshotStore store = lifecycle.getStore();
    // The second check uses the latest manifest, in which the file may be obsolete.
    if (!store.hasExtent(extent) && store.isCorruptAt(extent.fileName(), extent.position())) {
      remainingExtents.clear();
      replica.getExecutor().execute(() -> lifecycle.onCorruption(extent.fileName()));
    }
    return extent.length();
  }
}
