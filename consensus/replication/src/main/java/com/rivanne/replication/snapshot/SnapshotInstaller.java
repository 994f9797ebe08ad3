package com.rivanne.replication.snapshot;

import com.rivanne.codec.ByteReader;
import com.rivanne.storage.Extent;
import com.rivanne.storage.ManifestEntry;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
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
  private final List<ManifestEntry> storedFiles;
  private final Set<Extent> verifiedExtents = new HashSet<>();
  private final Queue<Extent> missingExtents = new ArrayDeque<>();
  // The extents of the target that have not been looked at.
  private final Queue<Extent> remainingExtents = new ArrayDeque<>();
  private final Map<String, Long> fileLengths = new HashMap<>();
  private List<ManifestEntry> targetFiles = List.of();
  // The target, unless it is the stored snapshot.
  private @Nullable Snapshot unsavedTarget;

  // Whether the installation of unsavedTarget deletes all files that it does not list.
  private boolean deletesUnlistedFiles;

  /** {@code storedFiles} is the manifest of the stored snapshot, or empty without an intact one. */
  public SnapshotInstaller(SnapshotStore store, List<ManifestEntry> storedFiles) {
    this.store = store;
    this.storedFiles = storedFiles;
  }

  /** Exempts the extents of {@code snapshot} from verification, which the scrubber does anyway. */
  public void assumeIntact(Snapshot snapshot) {
    verifiedExtents.addAll(snapshot.listExtents());
  }

  /** Targets the stored snapshot. Returns the first extents to fetch, or none if all are intact. */
  List<Extent> beginRepair(Snapshot stored) {
    setTarget(stored);
    return findMissingExtents();
  }

  /**
   * Targets a peer's snapshot. Returns the first extents to fetch, or none if all are stored.
   *
   * @param mayDeleteFiles whether to delete the files that {@code received} does not list, if it
   *     fits into {@code usableBytes} only without them. That invalidates the stored snapshot. If
   *     {@code isReserveExhausted}, they are deleted after the installation at the latest.
   */
  List<Extent> beginInstall(
      Snapshot received, long usableBytes, boolean mayDeleteFiles, boolean isReserveExhausted) {
    if (unsavedTarget == null) {
      store.syncBytesBeyond(storedFiles);
    }
    deletesUnlistedFiles = mayDeleteFiles && isReserveExhausted;
    unsavedTarget = received;
    setTarget(received);
    SpaceEstimate estimate = estimateSpace();
    if (mayDeleteFiles
        && estimate.requiredBytes() > usableBytes
        && estimate.fitsWithoutObsoleteFiles(usableBytes)) {
      Set<String> obsoleteNames = estimate.obsoleteFileLengths().keySet();
      obsoleteNames.forEach(store.getFilesDirectory()::deleteFile);
      fileLengths.keySet().removeAll(obsoleteNames);
      verifiedExtents.removeIf(extent -> obsoleteNames.contains(extent.fileName()));
    }
    return findMissingExtents();
  }

  /**
   * Replaces the stored snapshot with the target, of which no extent may be missing. Deletes the
   * files that only the replaced snapshot lists. Any other unlisted file may be later than the
   * target.
   */
  void saveTarget() {
    if (unsavedTarget == null) {
      return;
    }
    store.installSnapshot(unsavedTarget);
    Set<String> storedNames =
        storedFiles.stream().map(ManifestEntry::name).collect(Collectors.toSet());
    estimateSpace().obsoleteFileLengths().keySet().stream()
        .filter(name -> deletesUnlistedFiles || storedNames.contains(name))
        .forEach(store.getFilesDirectory()::deleteFile);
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
      Extent extent = missingExtents.remove();
      verifiedExtents.add(extent);
      fileLengths.merge(extent.fileName(), extent.position() + extent.length(), Math::max);
    }
    return findMissingExtents();
  }

  /** Returns the bytes that the target's files and state still need on the disk. */
  long countMissingBytes() {
    return estimateSpace().requiredBytes();
  }

  private SpaceEstimate estimateSpace() {
    int stateBytes = unsavedTarget == null ? 0 : unsavedTarget.state().length;
    return SpaceEstimate.fromManifest(targetFiles, stateBytes, fileLengths);
  }

  private void setTarget(Snapshot target) {
    targetFiles = target.files();
    fileLengths.putAll(store.getFileLengths());
    missingExtents.clear();
    remainingExtents.clear();
    remainingExtents.addAll(target.listExtents());
  }

  private List<Extent> findMissingExtents() {
    while (!remainingExtents.isEmpty() && missingExtents.size() < MAX_EXTENTS_PER_FETCH) {
      Extent extent = remainingExtents.remove();
      boolean isStored = verifiedExtents.contains(extent) || store.hasExtent(extent);
      (isStored ? verifiedExtents : missingExtents).add(extent);
    }
    return List.copyOf(missingExtents);
  }
}
