package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.replication.host.SnapshotScheduler;
import com.rivanne.storage.wal.WalConfig;
import org.junit.jupiter.api.Test;

class SnapshotSchedulerTest {
  private static final int VALUES_PER_ENTRY =
      (int) SnapshotScheduler.FIRST_SNAPSHOT_LOG_BYTES / ListMachine.RECORD_BYTES / 4;

  private final ListCluster cluster =
      new ListCluster(
          1, new ReplicationConfig(new WalConfig(1 << 20, 64 << 20), 64 << 20, 512, 10_000, false));

  @Test
  void shouldTakeOnlyTheFirstSnapshotEarly() {
    assertThat(commitAndReadSnapshot(3)).isNull();

    byte[] firstSnapshot = commitAndReadSnapshot(2);

    assertThat(firstSnapshot).isNotNull();
    assertThat(commitAndReadSnapshot(8)).isEqualTo(firstSnapshot);
  }

  private byte[] commitAndReadSnapshot(int entryCount) {
    cluster.commitEntries(entryCount, VALUES_PER_ENTRY);
    cluster.runUntilStable();
    return cluster.disks[0].captureImage().contentsByPath().get("shard-0/snapshot");
  }
}
