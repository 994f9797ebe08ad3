package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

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

  @Test
  void shouldPreferASmallOldSnapshotToALargeRecentOneWithALongerLog() {
    double smallOldPriority = SnapshotScheduler.computePriority(4 << 20, 8_000_000_000L, 1 << 19);
    double largePriority = SnapshotScheduler.computePriority(16 << 20, 2_000_000_000L, 5 << 20);

    assertThat(smallOldPriority).isGreaterThan(largePriority);
    assertThat(SnapshotScheduler.computePriority(0, Long.MAX_VALUE, 0))
        .as("a replica without a log")
        .isLessThan(SnapshotScheduler.computePriority(1, 0, Integer.MAX_VALUE));
  }

  private byte[] commitAndReadSnapshot(int entryCount) {
    cluster.commitEntries(entryCount, VALUES_PER_ENTRY);
    cluster.runUntilStable();
    return cluster.disks[0].captureImage().contentsByPath().get("shard-0/snapshot");
  }
}
