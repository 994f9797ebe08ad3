package com.rivanne.replication;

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
final class SnapshotDownload {
  private final LoopContext context;
  private final int groupId;
  private final long minIndex;
  private final List<Integer> peerIds;
  private final SnapshotInstaller installer;
  private final Executor fileWorker;
  private final Consumer<Snapshot> onComplete;
  private @Nullable SnapshotSource source;
  private @Nullable Progress progress;
  private int nextPeerIndex;
  private int attemptsSinceProgress;
  private boolean storing;

  private record Progress(Snapshot target, Extent missingExtent) {}

  SnapshotDownload(
      LoopContext context,
      int groupId,
      long minIndex,
      SnapshotInstaller installer,
      Executor fileWorker,
      Consumer<Snapshot> onComplete) {
    this.context = context;
    this.groupId = groupId;
    this.minIndex = minIndex;
    this.peerIds = context.getPeerIds(groupId);
    this.installer = installer;
    this.fileWorker = fileWorker;
    this.onComplete = onComplete;
  }

  /** Directs the next attempt to {@code peerId}, if that is a peer. */
  void preferSource(int peerId) {
    nextPeerIndex = Math.max(0, peerIds.indexOf(peerId));
  }

  /** Verifies the files of the stored snapshot, so that only corrupt extents are fetched. */
  void beginRepair(Snapshot stored) {
    runDiskStep(stored, () -> installer.beginRepair(stored));
  }

  boolean isAttemptActive() {
    return storing || (source != null && !source.isClosed());
  }

  /** Returns whether every peer has failed since the last extent arrived. */
  boolean hasExhaustedPeers() {
    return !storing && attemptsSinceProgress > peerIds.size();
  }

  void startAttempt() {
    if (peerIds.isEmpty()) {
      return;
    }
    source = new SnapshotSource(context, groupId, peerIds.get(nextPeerIndex));
    nextPeerIndex = (nextPeerIndex + 1) % peerIds.size();
    int failedRoundCount = attemptsSinceProgress++ / peerIds.size();
    if (progress != null && failedRoundCount % 2 == 0) {
      fetchExtent(source, progress);
    } else {
      source.fetchSnapshot(
          minIndex, snapshot -> runDiskStep(snapshot, () -> installer.beginInstall(snapshot)));
    }
  }

  void endAttempt() {
    if (source != null && !source.isClosed()) {
      source.close();
    }
  }

  /** Ends an attempt whose source has stopped answering. */
  void checkTimeout() {
    if (source != null && !source.isClosed()) {
      source.checkTimeout();
    }
  }

  private void fetchExtent(SnapshotSource peer, Progress current) {
    peer.fetchExtent(
        current.missingExtent(),
        bytes -> {
          attemptsSinceProgress = 0;
          runDiskStep(current.target(), () -> installer.storeExtent(bytes));
        });
  }

  private void runDiskStep(Snapshot target, Supplier<@Nullable Extent> diskStep) {
    storing = true;
    fileWorker.execute(
        () -> {
          Extent missingExtent = diskStep.get();
          context.loop().execute(() -> onDiskStepComplete(target, missingExtent));
        });
  }

  private void onDiskStepComplete(Snapshot target, @Nullable Extent missingExtent) {
    storing = false;
    if (missingExtent == null) {
      endAttempt();
      onComplete.accept(target);
      return;
    }
    progress = new Progress(target, missingExtent);
    if (source != null) {
      fetchExtent(source, progress);
    }
  }
}
