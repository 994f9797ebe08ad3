package com.rivanne.replication.snapshot;

import com.rivanne.replication.loop.LoopContext;
import com.rivanne.storage.ManifestEntry;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.transport.WorkerKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares the manifest of a peer's snapshot with the local files, without fetching its state.
 * Owned by the event loop.
 */
public final class SpaceProbe {
  /** What a download of the snapshot would do to the disk. */
  public enum Result {
    /** The peer did not serve the manifest, or the snapshot exceeds the free space. */
    UNUSABLE,
    FITS,
    FREES_SPACE
  }

  private final LoopContext context;
  private final SnapshotStore store;
  private final SnapshotSource source;
  private boolean hasManifest;
  // Written by a worker.
  private volatile @Nullable Result result;

  /** Asks {@code peerId} for a snapshot at {@code minIndex} or later. */
  public SpaceProbe(
      LoopContext context, int groupId, int peerId, long minIndex, SnapshotStore store) {
    this.context = context;
    this.store = store;
    source = new SnapshotSource(context, groupId, peerId);
    source.fetchManifest(minIndex, this::onManifest);
  }

  /** Returns null while the probe is in progress. Call periodically. */
  public @Nullable Result pollResult() {
    if (hasManifest) {
      return result;
    }
    if (source.isClosed()) {
      return Result.UNUSABLE;
    }
    source.checkTimeout();
    return null;
  }

  private void onManifest(List<ManifestEntry> manifest, int snapshotBytes) {
    hasManifest = true;
    source.close();
    long usableBytes = context.disk().getUsableBytes();
    context
        .host()
        .createWorker("space-probe", WorkerKind.BACKGROUND)
        .execute(() -> result = compareFiles(manifest, snapshotBytes, usableBytes));
  }

  private Result compareFiles(List<ManifestEntry> manifest, int snapshotBytes, long usableBytes) {
    var estimate = SpaceEstimate.fromManifest(manifest, snapshotBytes, store.getFileLengths());
    if (!estimate.fitsWithoutObsoleteFiles(usableBytes)) {
      return Result.UNUSABLE;
    }
    long obsoleteBytes = estimate.countObsoleteBytes();
    return obsoleteBytes > 0 && obsoleteBytes + store.getSnapshotBytes() > estimate.requiredBytes()
        ? Result.FREES_SPACE
        : Result.FITS;
  }
}
