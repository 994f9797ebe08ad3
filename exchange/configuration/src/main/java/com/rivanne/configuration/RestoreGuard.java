package com.rivanne.configuration;

import com.rivanne.console.InputException;
import com.rivanne.storage.local.FileStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a node from starting on the data of another restore, or of the cluster from before its
 * restore. All of those have one cluster ID, but other entries and boots under equal numbers.
 *
 * <p>The data directory of a restored cluster has an empty marker file, whose name holds the backup
 * ID and, from the node's first start on, the restore ID.
 */
public final class RestoreGuard {
  private static final String MARKER_PREFIX = "restore-";

  private RestoreGuard() {}

  /** Marks {@code dataDirectory} as a copy of the backup on which no node has run. */
  public static void markAsRestored(Path dataDirectory, long backupId) throws IOException {
    DurableFiles.writeFile(getBackupMarker(dataDirectory, backupId), "");
  }

  /**
   * Throws {@link InputException} unless the node's data directory is empty or belongs to the
   * restore of {@code directory}, whose ID must be final.
   */
  public static void checkDataDirectory(ClusterDirectory directory, String nodeName)
      throws IOException {
    Path dataDirectory = directory.getDataDirectory(nodeName);
    List<Path> entries = FileStatus.listEntries(dataDirectory);
    List<Path> markers =
        entries.stream()
            .filter(entry -> entry.getFileName().toString().startsWith(MARKER_PREFIX))
            .filter(entry -> !entry.toString().endsWith(".tmp"))
            .toList();
    Optional<RestoreRecord> record = RestoreRecord.readFile(directory);
    if (record.isEmpty()) {
      if (!markers.isEmpty()) {
        throw createMismatchException(dataDirectory);
      }
      return;
    }
    Path backupMarker = getBackupMarker(dataDirectory, record.get().backupId());
    Path marker = Path.of("%s-%016x".formatted(backupMarker, record.get().restoreId()));
    boolean hasReplicaData = entries.stream().anyMatch(FileStatus::isDirectory);
    if (markers.equals(List.of(backupMarker))) {
      DurableFiles.moveFile(backupMarker, marker);
    } else if (markers.isEmpty() && !(hasReplicaData && record.get().marksData())) {
      DurableFiles.writeFile(marker, "");
    } else if (!markers.equals(List.of(marker))) {
      throw createMismatchException(dataDirectory);
    }
  }

  private static Path getBackupMarker(Path dataDirectory, long backupId) {
    return dataDirectory.resolve("%s%016x".formatted(MARKER_PREFIX, backupId));
  }

  private static InputException createMismatchException(Path dataDirectory) {
    return new InputException(
        dataDirectory
            + " holds the data of another restore, or from before the restore of this cluster; move it aside, and the node copies the data from its peers");
  }
}
