package com.rivanne.archive.backup;

import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.StorageException;
import java.util.UUID;

/**
 * The history and the release of which a backup is a copy.
 *
 * @param clusterVersion the latest cluster version of the release, or 0 if its manifest has an
 *     earlier format
 * @param restoreId the ID of the restore that created the cluster, or 0
 * @param access has the history ID, which is final unless the venue is closed
 */
public record BackupOrigin(
    UUID clusterId, int clusterVersion, long restoreId, ClientAccess access) {
  static BackupOrigin readFrom(ByteReader reader) {
    return new BackupOrigin(
        UUID.fromString(reader.readString()),
        reader.readVarInt(),
        reader.readLong(),
        ClientAccess.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(clusterId.toString());
    writer.writeVarInt(clusterVersion);
    writer.writeLong(restoreId);
    access.writeTo(writer);
  }

  /**
   * Throws {@link StorageException} unless a backup of this origin may replace {@code previous}.
   */
  void checkContinues(Backup previous) {
    BackupOrigin earlier = previous.origin();
    if (!earlier.clusterId.equals(clusterId)) {
      throw new StorageException(previous.root() + " holds the backup of another cluster");
    }
    if (earlier.clusterVersion != clusterVersion) {
      throw new StorageException(
          previous.root()
              + " holds the backup of another release, which could not restore this one; use a new directory");
    }
    if (earlier.restoreId != restoreId
        || (!earlier.access.closed() && earlier.access.historyId() != access.historyId())) {
      throw previous.createDivergenceException();
    }
  }
}
