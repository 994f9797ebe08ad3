package com.rivanne.archive.backup;

import com.rivanne.cluster.GroupNames;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.Extent;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.storage.StorageFile;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A directory with one snapshot of each Raft group, all of the same cut, and their retained files.
 * Every method blocks.
 *
 * <p>Retained files only grow, so a later backup into the same directory adds only their new
 * extents. The earlier backup stays complete until one rename replaces the manifest.
 *
 * @param settledEpoch the last epoch that the ledger's snapshot has settled
 */
public record Backup(Directory root, UUID clusterId, long backupId, long settledEpoch) {
  private static final String MANIFEST_NAME = "manifest";
  private static final FileFormat MANIFEST_FORMAT = new FileFormat("RVBM", 1);
  private static final FileFormat SNAPSHOT_FORMAT = new FileFormat("RVBS", 1);

  /** Returns the last backup that was completed in {@code root}, or null. */
  public static @Nullable Backup findBackup(Directory root) {
    if (!root.hasFile(MANIFEST_NAME)) {
      return null;
    }
    ByteReader manifest = MANIFEST_FORMAT.readFile(root, MANIFEST_NAME);
    return new Backup(
        root, UUID.fromString(manifest.readString()), manifest.readLong(), manifest.readVarLong());
  }

  /** Copies one group's snapshot and files to {@code target}, verifying every extent. */
  public Snapshot restoreGroup(int groupId, SnapshotStore target) {
    Snapshot snapshot = readSnapshot(groupId);
    Directory files = openStore(groupId).getFilesDirectory();
    for (Extent extent : snapshot.listExtents()) {
      try (StorageFile file = files.openFile(extent.fileName())) {
        byte[] bytes = file.readBytes(extent.position(), extent.length());
        if (!target.writeExtent(extent, new ByteReader(bytes))) {
          throw new CorruptDataException(
              GroupNames.getDirectoryName(groupId) + "/files/" + extent.fileName(),
              "checksum mismatch at position " + extent.position());
        }
      }
    }
    target.installSnapshot(snapshot);
    return snapshot;
  }

  SnapshotStore openStore(int groupId) {
    return new SnapshotStore(openGroup(groupId));
  }

  Snapshot readSnapshot(int groupId) {
    return Snapshot.readFrom(SNAPSHOT_FORMAT.readFile(openGroup(groupId), getSnapshotName()));
  }

  /** Stores a snapshot whose extents are all synced. */
  void writeSnapshot(int groupId, ByteWriter encodedSnapshot) {
    openStore(groupId).getFilesDirectory().sync();
    SNAPSHOT_FORMAT.writeFile(openGroup(groupId), getSnapshotName(), encodedSnapshot);
    openGroup(groupId).sync();
  }

  /** Makes this the directory's backup, and deletes what only earlier ones needed. */
  void commitManifest(List<Integer> groupIds) {
    ByteWriter manifest = new ByteWriter();
    manifest.writeString(clusterId.toString());
    manifest.writeLong(backupId);
    manifest.writeVarLong(settledEpoch);
    MANIFEST_FORMAT.writeFile(root, MANIFEST_NAME + ".tmp", manifest);
    root.renameFile(MANIFEST_NAME + ".tmp", MANIFEST_NAME);
    root.sync();
    for (int groupId : groupIds) {
      Directory group = openGroup(groupId);
      group.listFiles().stream()
          .filter(name -> !name.equals(getSnapshotName()))
          .forEach(group::deleteFile);
      openStore(groupId).restoreFiles(readSnapshot(groupId).files());
    }
  }

  private Directory openGroup(int groupId) {
    return root.openSubdirectory(GroupNames.getDirectoryName(groupId));
  }

  private String getSnapshotName() {
    return "snapshot-" + HexFormat.of().toHexDigits(backupId);
  }
}
