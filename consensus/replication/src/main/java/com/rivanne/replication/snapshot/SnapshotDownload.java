package com.rivanne.replication.snapshot;

import com.rivanne.raft.RaftReplica;
import com.rivanne.raft.Trust;
import com.rivanne.replication.disk.DownloadSpace;
import com.rivanne.replication.loop.LoopContext;
import com.rivanne.replicationapi.Topology;
import com.rivanne.storage.Extent;
import com.rivanne.storage.Snapshot;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches what a replica needs before its state machine can run again. Owned by the event loop.
 *
 * <p>Attempts go to the peers in turn, and each continues with the extent at which the last one
 * failed, so a file can be assembled from copies that are all corrupt somewhere. After a round
 * without progress the next round asks for a newer snapshot, because a merge may have deleted the
 * file on every peer.
 *
 * <p>A download fetches up to four groups at a time for each event loop, each at up to 100 MiB/s
 * unless {@code UploadPacer} limits a busy source. Its source keeps up to 64 MiB of the log that
 * follows the snapshot.
 */
public final class SnapshotDownload {
  private final LoopContext context;
  private final int groupId;
  private final long minIndex;
  private final RaftReplica raft;
  private final SnapshotInstaller installer;
  private final Executor fileWorker;
  // Gets the index of each snapshot whose extents may be written.
  private final LongConsumer onTarget;
  private final Consumer<Snapshot> onComplete;
  // Covers missingBytes from the first write of an attempt until its end.
  private final DownloadSpace.Reservation reservation;
  private @Nullable SnapshotSource source;
  private @Nullable Progress progress;
  private int nextPeerIndex;
  private int attemptsSinceProgress;
  private long missingBytes;
  private long leaderBaseIndex;
  private boolean storing;
  private boolean postponed;

  private record Progress(Snapshot target, List<Extent> missingExtents) {
    Progress(Snapshot target) {
      this(target, List.of());
    }
  }

  public SnapshotDownload(
      LoopContext context,
      int groupId,
      long minIndex,
      RaftReplica raft,
      SnapshotInstaller installer,
      Executor fileWorker,
      LongConsumer onTarget,
      Consumer<Snapshot> onComplete) {
    this.context = context;
    this.groupId = groupId;
    this.minIndex = minIndex;
    this.raft = raft;
    this.installer = installer;
    this.fileWorker = fileWorker;
    this.onTarget = onTarget;
    this.onComplete = onComplete;
    reservation = context.disk().getDownloadSpace().createReservation();
  }

  /** Directs the next attempt to {@code peerId}, if that is a peer. */
  public void preferSource(int peerId) {
    nextPeerIndex = Math.max(0, listPeerIds().indexOf(peerId));
  }

  /** Makes further attempts refuse a snapshot that the leader's log does not continue. */
  public void setLeaderBaseIndex(long index) {
    leaderBaseIndex = index;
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

  /** Returns whether the download is idle because of {@link #postponeAttempts}. */
  public boolean isPostponed() {
    return postponed && !storing;
  }

  /** Ends the attempt for lack of disk space. {@link #startAttempt} resumes the download. */
  public void postponeAttempts() {
    postponed = true;
    endAttempt();
  }

  /** Makes the next attempt ask for a newer snapshot. No attempt may be active. */
  public void discardTarget() {
    progress = null;
    missingBytes = 0;
  }

  /** Returns whether the rest of the target exceeds the space that other downloads leave free. */
  public boolean exceedsFreeSpace() {
    return !reservation.canReserve(missingBytes);
  }

  public void startAttempt() {
    // The source of the previous attempt may have closed by itself.
    reservation.releaseBytes();
    postponed = false;
    if (progress != null && progress.missingExtents().isEmpty()) {
      saveTarget(progress.target());
      return;
    }
    Topology cluster = context.getCluster();
    List<Integer> peerIds =
        listPeerIds().stream().filter(id -> cluster.findNode(id).isPresent()).toList();
    if (peerIds.isEmpty()) {
      return;
    }
    int peerId = peerIds.get(nextPeerIndex % peerIds.size());
    source = new SnapshotSource(context, groupId, peerId);
    nextPeerIndex = (nextPeerIndex + 1) % peerIds.size();
    int failedRoundCount = attemptsSinceProgress++ / peerIds.size();
    if (progress != null && failedRoundCount % 2 == 0) {
      fetchExtents(source, progress);
    } else {
      source.fetchSnapshot(Math.max(minIndex, leaderBaseIndex), this::beginInstall);
    }
  }

  public void endAttempt() {
    if (source != null && !source.isClosed()) {
      source.close();
    }
    if (!storing) {
      reservation.releaseBytes();
    }
  }

  /** Ends an attempt whose source has stopped answering. */
  public void checkTimeout() {
    if (source != null && !source.isClosed()) {
      source.checkTimeout();
    }
  }

  private void beginInstall(Snapshot snapshot) {
    long usableBytes = context.disk().getUsableBytes();
    // A majority without this replica has committed the snapshot's index, so no quorum needs the
    // local files. That is unknown if the log is damaged.
    boolean mayDeleteFiles =
        snapshot.index() > raft.getLastIndex() && raft.getTrust() != Trust.DAMAGED;
    boolean isReserveExhausted = context.disk().isReserveExhausted();
    onTarget.accept(snapshot.index());
    runDiskStep(
        new Progress(snapshot),
        () -> installer.beginInstall(snapshot, usableBytes, mayDeleteFiles, isReserveExhausted));
  }

  private void saveTarget(Snapshot target) {
    if (!reservation.tryReserve(missingBytes)) {
      return;
    }
    storing = true;
    fileWorker.execute(
        () -> {
          installer.saveTarget();
          reservation.recordWrite(0);
          context.loop().execute(() -> onComplete.accept(target));
        });
  }

  private void fetchExtents(SnapshotSource peer, Progress current) {
    if (!reservation.tryReserve(missingBytes)) {
      endAttempt();
      return;
    }
    peer.fetchExtents(
        current.missingExtents(),
        copies -> runDiskStep(current, () -> installer.storeExtents(copies)));
  }

  private List<Integer> listPeerIds() {
    return raft.getMembership().getPeerIds(context.nodeId());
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
                    reservation.recordWrite(byteCount);
                    onDiskStepComplete(previous, missingExtents);
                  });
        });
  }

  private void onDiskStepComplete(Progress previous, List<Extent> missingExtents) {
    storing = false;
    progress = new Progress(previous.target(), missingExtents);
    if (missingExtents.isEmpty()) {
      endAttempt();
      saveTarget(previous.target());
      return;
    }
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
