package com.rivanne.replication.snapshot;

import com.rivanne.storage.ManifestEntry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The effect of installing a snapshot on a replica's disk usage.
 *
 * @param requiredBytes the growth of the listed files, plus the new snapshot file
 * @param obsoleteFileLengths the local files that the snapshot does not list
 */
record SpaceEstimate(long requiredBytes, Map<String, Long> obsoleteFileLengths) {

  static SpaceEstimate fromManifest(
      List<ManifestEntry> manifest, long snapshotBytes, Map<String, Long> localFileLengths) {
    Map<String, Long> obsoleteFileLengths = new TreeMap<>(localFileLengths);
    long requiredBytes = snapshotBytes;
    for (ManifestEntry file : manifest) {
      requiredBytes += Math.max(0, file.length() - localFileLengths.getOrDefault(file.name(), 0L));
      obsoleteFileLengths.remove(file.name());
    }
    return new SpaceEstimate(requiredBytes, obsoleteFileLengths);
  }

  long countObsoleteBytes() {
    return obsoleteFileLengths.values().stream().mapToLong(Long::longValue).sum();
  }

  boolean fitsWithoutObsoleteFiles(long usableBytes) {
    return requiredBytes - countObsoleteBytes() <= usableBytes;
  }
}
