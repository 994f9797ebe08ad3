package com.rivanne.replication.snapshot;

import com.rivanne.codec.ByteReader;
import com.rivanne.storage.Extent;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The disk side of a download or repair: makes the local files match a target snapshot, extent by
 * extent. Two replicas' files of one name are prefixes of one another, so the stored snapshot stays
 * valid meanwhile, and verified extents stay useful when the target changes. Every method blocks
 * and belongs to one serial worker.
 */
public final class SnapshotInstaller {
  private static final int MAX_EXTENTS_PER_FETCH = 8;

  private final SnapshotStore store;
  private final Set<Extent> verifiedExtents = new HashSet<>();
  private final Queue<Extent> missingExtents = new ArrayDeque<>();
  // The extents of the target that have not been looked at.
  private final Queue<Extent> remainingExtents = new ArrayDeque<>();
  // The target, unless it is the stored snapshot.
  private @Nullable Snapshot unsavedTarget;

  public SnapshotInstaller(SnapshotStore store) {
    this.store = store;
  }

  /** Exempts the extents of {@code snapshot} from verification, which the scrubber does anyway. */
  public void assumeIntact(Snapshot snapshot) {
    verifiedExtents.addAll(snapshot.listExtents());
  }

  /** Targets the stored snapshot. Returns the first extents to fetch, or none if all are intact. */
  List<Extent> beginRepair(Snapshot stored) {
    remainingExtents.addAll(stored.listExtents());
    return findMissingExtents();
  }

  /** Targets a peer's snapshot. Returns the first extents to fetch, or none if it is installed. */
  List<Extent> beginInstall(Snapshot received) {
    unsavedTarget = received;
    missingExtents.clear();
    remainingExtents.clear();
    remainingExtents.addAll(received.listExtents());
    return findMissingExtents();
  }

  /**
   * Stores a peer's copies of the extents last returned, up to the first that fails its checksum.
   * Returns the next extents to fetch, starting with that one, or none if the target is complete.
   */
  List<Extent> storeExtents(List<ByteReader> copies) {
    for (ByteReader copy : copies) {
      if (!store.writeExtent(missingExtents.element(), copy)) {
        break;
      }
      verifiedExtents.add(missingExtents.remove());
    }
    return findMissingExtents();
  }

  /** Returns an upper bound of the bytes that the target still needs on the disk. */
  long countMissingBytes() {
    return Stream.concat(missingExtents.stream(), remainingExtents.stream())
        .filter(extent -> !verifiedExtents.contains(extent))
        .mapToLong(Extent::length)
        .sum();
  }

  private List<Extent> findMissingExtents() {
    while (!remainingExtents.isEmpty() && missingExtents.size() < MAX_EXTENTS_PER_FETCH) {
      Extent extent = remainingExtents.remove();
      boolean isStored = verifiedExtents.contains(extent) || store.hasExtent(extent);
      (isStored ? verifiedExtents : missingExtents).add(extent);
    }
    if (missingExtents.isEmpty() && unsavedTarget != null) {
      store.installSnapshot(unsavedTarget);
    }
    return List.copyOf(missingExtents);
  }
}
