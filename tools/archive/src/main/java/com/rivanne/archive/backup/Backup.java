package com.rivanne.archive.backup;

import com.rivanne.cluster.GroupNames;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.Extent;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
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
 * @param roundsByGroupId each group's round of recovery; empty before release 0.3.0
 * @param configurationDigests the SHA-256 of each configuration and credential file, by its
 *     relative path; empty before release 0.3.0
 */
public record Backup(
    Directory root,
    BackupOrigin origin,
    long backupId,
    long settledEpoch,
    Map<Integer, Long> roundsByGroupId,
    Map<String, String> configurationDigests) {
  private static final String MANIFEST_NAME = "manifest";
  // Identifies the history if the manifest is damaged, so that the next backup can repair it.
  private static final String MANIFEST_COPY_NAME = "manifest.copy";
  // Versions 2 to 4 have one layout. Builds of the earlier ones cannot run the current snapshots.
  private static final FileFormat MANIFEST_FORMAT = new FileFormat("RVBM", 4);
  private static final FileFormat SNAPSHOT_FORMAT = new FileFormat("RVBS", 1);

  /** Returns the last backup that was completed in {@code root}, or null. */
  public static @Nullable Backup findBackup(Directory root) {
    return root.hasFile(MANIFEST_NAME) ? readManifest(root, MANIFEST_NAME) : null;
  }

  /** As {@link #findBackup}, but uses the copy of a manifest that is corrupt or missing. */
  static @Nullable Backup findRepairableBackup(Directory root) {
    if (!root.hasFile(MANIFEST_COPY_NAME)) {
      return findBackup(root);
    }
    try {
      return readManifest(root, MANIFEST_NAME);
    } catch (CorruptDataException _) {
      try {
        return readManifest(root, MANIFEST_COPY_NAME);
      } catch (CorruptDataException exception) {
        throw new StorageException(
            "both manifests in "
                + root
                + " are corrupt, so its history is unknown; use a new directory",
            exception);
      }
    }
  }

  private static Backup readManifest(Directory root, String fileName) {
    int version;
    try (StorageFile file = root.openFile(fileName)) {
      version = Math.min(MANIFEST_FORMAT.readVersion(file), MANIFEST_FORMAT.version());
    }
    ByteReader manifest = new FileFormat(MANIFEST_FORMAT.magic(), version).readFile(root, fileName);
    boolean isV1 = version == 1;
    BackupOrigin origin =
        isV1
            ? new BackupOrigin(UUID.fromString(manifest.readString()), 0, 0, ClientAccess.INITIAL)
            : BackupOrigin.readFrom(manifest);
    if (version < MANIFEST_FORMAT.version()) {
      origin = new BackupOrigin(origin.clusterId(), 0, origin.restoreId(), origin.access());
    }
    long backupId = manifest.readLong();
    long settledEpoch = manifest.readVarLong();
    Map<Integer, Long> rounds = new TreeMap<>();
    Map<String, String> digests = new TreeMap<>();
    if (!isV1) {
      for (int remaining = manifest.readCount(); remaining > 0; remaining--) {
        rounds.put(manifest.readInt(), manifest.readVarLong());
      }
      for (int remaining = manifest.readCount(); remaining > 0; remaining--) {
        digests.put(manifest.readString(), manifest.readString());
      }
    }
    return new Backup(root, origin, backupId, settledEpoch, rounds, digests);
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
    try {
      return Snapshot.readFrom(SNAPSHOT_FORMAT.readFile(openGroup(groupId), getSnapshotName()));
    } catch (CorruptDataException exception) {
      throw new CorruptDataException(
          GroupNames.getDirectoryName(groupId) + "/" + getSnapshotName(),
          String.valueOf(exception.getMessage()));
    }
  }

  /** Stores a snapshot whose extents are all synced. */
  void writeSnapshot(int groupId, ByteWriter encodedSnapshot) {
    openStore(groupId).getFilesDirectory().sync();
    SNAPSHOT_FORMAT.writeFile(openGroup(groupId), getSnapshotName(), encodedSnapshot);
    openGroup(groupId).sync();
  }

  StorageException createDivergenceException() {
    return new StorageException(
        "the cluster's history does not continue the backup in " + root + "; use a new directory");
  }

  Backup withContents(Map<Integer, Long> rounds, Map<String, String> digests) {
    return new Backup(root, origin, backupId, settledEpoch, rounds, digests);
  }

  private void writeManifest(String fileName) {
    ByteWriter manifest = new ByteWriter();
    origin.writeTo(manifest);
    manifest.writeLong(backupId);
    manifest.writeVarLong(settledEpoch);
    manifest.writeVarInt(roundsByGroupId.size());
    roundsByGroupId.forEach(
        (groupId, round) -> {
          manifest.writeInt(groupId);
          manifest.writeVarLong(round);
        });
    manifest.writeVarInt(configurationDigests.size());
    configurationDigests.forEach(
        (path, digest) -> {
          manifest.writeString(path);
          manifest.writeString(digest);
        });
    MANIFEST_FORMAT.writeFile(root, fileName + ".tmp", manifest);
    root.renameFile(fileName + ".tmp", fileName);
    root.sync();
  }

  /** Makes this the directory's backup, and deletes what only earlier ones needed. */
  void commitManifest() {
    writeManifest(MANIFEST_NAME);
    writeManifest(MANIFEST_COPY_NAME);
    for (int groupId : roundsByGroupId.keySet()) {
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
