package com.rivanne.replication;

import com.rivanne.storage.Extent;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the snapshots and retained files of one event loop's replicas in an endless, paced
 * cycle, so that corruption of cold data is repaired before the other copies decay too. One step is
 * in progress at a time, which alternates between the loop and a worker.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long BYTES_PER_SECOND = 4L << 20;
  private static final long MIN_STEP_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final EventLoop loop;
  private final Executor worker;
  private final List<HostedReplica> replicas;
  // The unverified extents of the replica at replicaIndex.
  private final Queue<Extent> remainingExtents = new ArrayDeque<>();
  private int replicaIndex;

  Scrubber(LoopContext context, List<HostedReplica> replicas) {
    this.loop = context.loop();
    this.worker = context.host().createWorker("scrubber", WorkerKind.BACKGROUND);
    this.replicas = List.copyOf(replicas);
  }

  void startScrubbing() {
    if (!replicas.isEmpty()) {
      loop.schedule(MIN_STEP_DELAY_NS, this::startStep);
    }
  }

  private void startStep() {
    if (remainingExtents.isEmpty()) {
      replicaIndex = (replicaIndex + 1) % replicas.size();
    }
    HostedReplica replica = replicas.get(replicaIndex);
    long snapshotIndex = replica.getLifecycle().getSnapshotIndex();
    worker.execute(
        () -> {
          long readBytes = remainingExtents.isEmpty() ? verifySnapshot(replica, snapshotIndex) : 0;
          while (readBytes < Extent.MAX_BYTES && !remainingExtents.isEmpty()) {
            readBytes += verifyNextExtent(replica.getLifecycle());
          }
          long delayNs = TimeUnit.SECONDS.toNanos(readBytes) / BYTES_PER_SECOND;
          loop.execute(() -> loop.schedule(Math.max(MIN_STEP_DELAY_NS, delayNs), this::startStep));
        });
  }

  /** Queues the snapshot's extents, and returns the number of bytes read. */
  private int verifySnapshot(HostedReplica replica, long expectedIndex) {
    Snapshot snapshot = replica.getLifecycle().getStore().findIntactSnapshot();
    if (snapshot != null && snapshot.index() >= expectedIndex) {
      remainingExtents.addAll(snapshot.listExtents());
      return snapshot.state().length;
    }
    if (expectedIndex > 0) {
      LOG.warn(
          "Replacing the corrupt snapshot of {}", DataDirectory.getGroupName(replica.getGroupId()));
      loop.execute(() -> replica.requestSnapshot(expectedIndex));
    }
    return 0;
  }

  /** Returns the number of bytes read. */
  private int verifyNextExtent(StateMachineLifecycle lifecycle) {
    Extent extent = remainingExtents.remove();
    SnapshotStore store = lifecycle.getStore();
    // The second check uses the latest manifest, in which the file may be obsolete.
    if (!store.hasExtent(extent) && store.isCorruptAt(extent.fileName(), extent.position())) {
      remainingExtents.clear();
      loop.execute(() -> lifecycle.onCorruption(extent.fileName()));
    }
    return extent.length();
  }
}
