package com.rivanne.replication;

import com.rivanne.codec.ClusterVersions;
import com.rivanne.storage.wal.WalConfig;

/**
 * The sizes and limits of a node's replication. They may differ between nodes and starts.
 *
 * @param snapshotLogBytes total log bytes of one event loop's groups above which the group with the
 *     most takes a snapshot, which bounds the replay after a restart
 * @param transferChunkBytes the size of one read of a snapshot download
 * @param minFreeDiskBytes free space below which a node refuses requests and gives up leadership
 * @param trustRestartedDisk whether to assume at every start that an intact disk is current. With
 *     it, a group recovers when one replica is dead and another restarts. It is off by default,
 *     because a disk restored from a backup could then lose acknowledged entries. Turn it on only
 *     where disks are never rolled back; see journal/decisions/consensus/replica-hosting.md.
 * @param maxClusterVersion the highest cluster version that the node runs. Only tests that stand in
 *     for another release change it.
 */
public record ReplicationConfig(
    WalConfig wal,
    long snapshotLogBytes,
    int transferChunkBytes,
    long minFreeDiskBytes,
    boolean trustRestartedDisk,
    int maxClusterVersion) {
  public static final ReplicationConfig DEFAULT =
      new ReplicationConfig(WalConfig.DEFAULT, 64L << 20, 256 << 10, 1L << 30, false);

  public ReplicationConfig(
      WalConfig wal,
      long snapshotLogBytes,
      int transferChunkBytes,
      long minFreeDiskBytes,
      boolean trustRestartedDisk) {
    this(
        wal,
        snapshotLogBytes,
        transferChunkBytes,
        minFreeDiskBytes,
        trustRestartedDisk,
        ClusterVersions.LATEST);
  }

  public ReplicationConfig withWal(WalConfig config) {
    return new ReplicationConfig(
        config,
        snapshotLogBytes,
        transferChunkBytes,
        minFreeDiskBytes,
        trustRestartedDisk,
        maxClusterVersion);
  }

  public ReplicationConfig withMaxClusterVersion(int version) {
    return new ReplicationConfig(
        wal, snapshotLogBytes, transferChunkBytes, minFreeDiskBytes, trustRestartedDisk, version);
  }
}
