package com.rivanne.configuration;

import com.rivanne.console.input.TomlTable;
import com.rivanne.node.NodeSettings;
import com.rivanne.replication.ReplicationConfig;

/** The storage keys of {@code cluster.toml}, which {@link ReplicationConfig} documents. */
public record StorageOptions(int minFreeDiskMib, boolean trustRestartedDisk) {
  private static final int BYTES_PER_MIB = 1 << 20;

  public static final StorageOptions DEFAULT =
      new StorageOptions(
          (int) (ReplicationConfig.DEFAULT.minFreeDiskBytes() / BYTES_PER_MIB),
          ReplicationConfig.DEFAULT.trustRestartedDisk());

  static StorageOptions readFrom(TomlTable root) {
    return new StorageOptions(
        root.hasKey("min_free_disk_mib")
            ? root.getInt("min_free_disk_mib", 0, Integer.MAX_VALUE)
            : DEFAULT.minFreeDiskMib(),
        root.hasKey("trust_restarted_disk") && root.getBoolean("trust_restarted_disk"));
  }

  /** Returns {@code settings} with these options. */
  public NodeSettings applyTo(NodeSettings settings) {
    ReplicationConfig replication = settings.replication();
    return settings.withReplication(
        new ReplicationConfig(
            replication.wal(),
            replication.snapshotLogBytes(),
            replication.transferChunkBytes(),
            (long) minFreeDiskMib * BYTES_PER_MIB,
            trustRestartedDisk));
  }
}
