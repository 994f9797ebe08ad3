package com.rivanne.replication;

import com.rivanne.storage.Extent;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The disk side of a download or repair: makes the local files match a target snapshot, extent by
 * extent. Two replicas' files of one name are prefixes of one another, so the stored snapshot stays
 * valid meanwhile, and verified extents stay useful when the target changes. Every method blocks
 * and belongs to one serial worker.
 */
final class SnapshotInstaller {
  private final SnapshotStore store;
  private final Set<Extent> verifiedExtents = new HashSet<>();
  private final Queue<Extent> remainingExtents = new ArrayDeque<>();
  // The target, unless it is the stored snapshot.
  private @Nullable Snapshot unsavedTarget;

  SnapshotInstaller(SnapshotStore store) {
    this.store = store;
  }

  /** Exempts the extents of {@code snapshot} from verification, which the scrubber does anyway. */
  void assumeIntact(Snapshot snapshot) {
    verifiedExtents.addAll(snapshot.listExtents());
  }

  /** Targets the stored snapshot. Returns the first extent to fetch, or null if all are intact. */
  @Nullable Extent beginRepair(Snapshot stored) {
    remainingExtents.addAll(stored.listExtents());
    return findMissingExtent();
  }

  /** Targets a peer's snapshot. Returns the first extent to fetch, or null if it is installed. */
  @Nullable Extent beginInstall(Snapshot received) {
    unsavedTarget = received;
    remainingExtents.clear();
    remainingExtents.addAll(received.listExtents());
    return findMissingExtent();
  }

  /** Stores the extent last returned. Returns the next, or null if the target is complete. */
  @Nullable Extent storeExtent(byte[] verifiedBytes) {
    Extent extent = remainingExtents.remove();
    store.writeExtent(extent, verifiedBytes);
    verifiedExtents.add(extent);
    return findMissingExtent();
  }

  private @Nullable Extent findMissingExtent() {
    while (!remainingExtents.isEmpty()) {
      Extent extent = remainingExtents.element();
      if (!verifiedExtents.contains(extent) && !store.hasExtent(extent)) {
        return extent;
      }
      verifiedExtents.add(remainingExtents.remove());
    }
    if (unsavedTarget != null) {
      store.installSnapshot(unsavedTarget);
    }
    return null;
  }
}
