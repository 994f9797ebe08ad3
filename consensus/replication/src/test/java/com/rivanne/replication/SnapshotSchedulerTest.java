package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.replication.host.SnapshotScheduler;
import com.rivanne.storage.wal.WalConfig;
import org.junit.jupiter.api.Test;

class SnapshotSchedulerTest {
  private static final int VALUES_PER_ENTRY =
      (int) SnapshotScheduler.FIRST_SNAPSHOT_LOG_BYTES / ListMachine.RECORD_BYTES / 4;
  private static final long MAX_HEAP_BYTES = 1 << 30;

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
  void shouldTakeOneSnapshotAfterEachLargeCompaction() {
    cluster.commitValues(1);

    assertThat(compactAndCountSnapshots(MAX_HEAP_BYTES / 100)).isEqualTo(1);
    // No entry has been applied since the first snapshot.
    assertThat(compactAndCountSnapshots(MAX_HEAP_BYTES / 100)).isEqualTo(2);

    cluster.cutPower(1);
    cluster.startNode(1);
    cluster.assertReplicasConverge();
  }

  @Test
  void shouldTakeNoSnapshotAfterASmallCompaction() {
    cluster.commitValues(1);

    assertThat(compactAndCountSnapshots(MAX_HEAP_BYTES / 10_000)).isZero();
  }

  /** The node's remaining usage is so high that every health check tries another compaction. */
  private int compactAndCountSnapshots(long releasedBytes) {
    ListMachine machine = cluster.machines[1];
    cluster.hosts[1].setMaxHeapBytes(MAX_HEAP_BYTES);
    machine.heapBytes = MAX_HEAP_BYTES * 2 / 5;
    machine.spareHeapBytes = releasedBytes;
    cluster.runUntilStable();
    assertThat(machine.spareHeapBytes).isZero();
    return machine.snapshotCount;
  }

  private byte[] commitAndReadSnapshot(int entryCount) {
    cluster.commitEntries(entryCount, VALUES_PER_ENTRY);
    cluster.runUntilStable();
    return cluster.disks[0].captureImage().contentsByPath().get("shard-0/snapshot");
  }
}
