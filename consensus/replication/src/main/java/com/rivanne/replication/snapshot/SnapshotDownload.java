package com.rivanne.replication.snapshot;

import com.rivanne.raft.Membership;
import com.rivanne.replication.loop.LoopContext;
import com.rivanne.replicationapi.ReplicationServiceId;
import com.rivanne.replicationapi.Topology;
import com.rivanne.storage.Extent;
import com.rivanne.storage.Snapshot;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches what a replica needs before its state machine can run again. Owned by the event loop.
 *
 * <p>Attempts go to the peers in turn, and each continues with the extent at which the last one
 * failed, so a file can be assembled from copies that are all corrupt somewhere. After a round
 * without progress the next round asks for a newer snapshot, because a merge may have deleted the
 * file on every peer.
 */
public final class SnapshotDownload {
  private final LoopContext context;
  private final int groupId;
  private final long minIndex;
  private final Supplier<Membership> membership;
  private final SnapshotInstaller installer;
  private final Executor fileWorker;
  private final Consumer<Snapshot> onComplete;
  private @Nullable SnapshotSource source;
  private @Nullable Progress progress;
  private int nextPeerIndex;
  private int attemptsSinceProgress;
  private long missingBytes;
  private boolean storing;

  private record Progress(Snapshot target, List<Extent> missingExtents) {
    Progress(Snapshot target) {
      this(target, List.of());
    }
  }

  public SnapshotDownload(
      LoopContext context,
      int groupId,
      long minIndex,
      Supplier<Membership> membership,
      SnapshotInstaller installer,
      Executor fileWorker,
      Consumer<Snapshot> onComplete) {
    this.context = context;
    this.groupId = groupId;
    this.minIndex = minIndex;
    this.membership = membership;
    this.installer = installer;
    this.fileWorker = fileWorker;
    this.onComplete = onComplete;
  }

  /** Directs the next attempt to {@code peerId}, if that is a peer. */
  public void preferSource(int peerId) {
    nextPeerIndex = Math.max(0, listPeerIds().indexOf(peerId));
  }

  /** Verifies the files of the stored snapshot, so that only corrupt extents are fetched. */
  public void beginRepair(Snapshot stored) {
    runDiskStep(new Progress(stored), () -> installer.beginRepair(stored));
  }

  public boolean isAttemptActive() {
    return storing || (source != null && !source.isClosed());
  }

  /** Returns whether every peer has failed since the last extent arrived. */
  public boolean hasExhaustedPeers() {
    return !storing && attemptsSinceProgress > listPeerIds().size();
  }

  /** Returns whether the reserve is exhausted, and the rest of the target would fill the disk. */
  public boolean exceedsFreeSpace() {
    return context.disk().isReserveExhausted() && missingBytes > context.disk().getUsableBytes();
  }

  public void startAttempt() {
    Topology cluster = context.getCluster();
    List<Integer> peerIds =
        listPeerIds().stream().filter(id -> cluster.findNode(id).isPresent()).toList();
    if (peerIds.isEmpty()) {
      return;
    }
    int peerId = peerIds.get(nextPeerIndex % peerIds.size());
    source =
        new SnapshotSource(
            context, groupId, cluster.getEndpoint(peerId, groupId, ReplicationServiceId.SNAPSHOT));
    nextPeerIndex = (nextPeerIndex + 1) % peerIds.size();
    int failedRoundCount = attemptsSinceProgress++ / peerIds.size();
    if (progress != null && failedRoundCount % 2 == 0) {
      fetchExtents(source, progress);
    } else {
      source.fetchSnapshot(
          minIndex,
          snapshot -> runDiskStep(new Progress(snapshot), () -> installer.beginInstall(snapshot)));
    }
  }

  public void endAttempt() {
    if (source != null && !source.isClosed()) {
      source.close();
    }
  }

  /** Ends an attempt whose source has stopped answering. */
  public void checkTimeout() {
    if (source != null && !source.isClosed()) {
      source.checkTimeout();
    }
  }

  private void fetchExtents(SnapshotSource peer, Progress current) {
    if (exceedsFreeSpace()) {
      endAttempt();
      return;
    }
    peer.fetchExtents(
        current.missingExtents(),
        copies -> runDiskStep(current, () -> installer.storeExtents(copies)));
  }

  private List<Integer> listPeerIds() {
    return membership.get().getPeerIds(context.nodeId());
  }

  private void runDiskStep(Progress previous, Supplier<List<Extent>> diskStep) {
    storing = true;
    fileWorker.execute(
        () -> {
          List<Extent> missingExtents = diskStep.get();
          long byteCount = installer.countMissingBytes();
          context
              .loop()
              .execute(
                  () -> {
                    missingBytes = byteCount;
                    onDiskStepComplete(previous, missingExtents);
                  });
        });
  }

  private void onDiskStepComplete(Progress previous, List<Extent> missingExtents) {
    storing = false;
    if (missingExtents.isEmpty()) {
      endAttempt();
      onComplete.accept(previous.target());
      return;
    }
    progress = new Progress(previous.target(), missingExtents);
    int mismatchIndex = previous.missingExtents().indexOf(missingExtents.getFirst());
    if (!previous.missingExtents().isEmpty() && mismatchIndex != 0) {
      attemptsSinceProgress = 0;
    }
    if (source == null) {
      return;
    }
    if (mismatchIndex < 0) {
      fetchExtents(source, progress);
    } else {
      source.reportMismatch(missingExtents.getFirst());
    }
  }
}
