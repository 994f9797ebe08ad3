package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.rivanne.codec.ByteWriter;
import com.rivanne.replication.host.ReplicaLoad;
import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.storage.Directory;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.storage.StorageFile;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 lacks disk space. Its reserve is exhausted below 2,500 free bytes. */
class DownloadSpaceTest {
  private static final String OBSOLETE_FILE_NAME = "archived-day";

  private final ListCluster cluster = new ListCluster();

  @ParameterizedTest
  @ValueSource(ints = {2400, 40_000})
  void shouldNotWriteAStateThatExceedsTheFreeSpace(int freeBytes) {
    Arrays.stream(cluster.machines).forEach(machine -> machine.statePaddingBytes = 50_000);
    cluster.simulator.getNetwork().isolateHost(2);
    setFreeBytes(freeBytes);
    cluster.commitValues(100);
    cluster.disks[2].setSpaceRetryDelay(() -> fail("a write waits for space"));

    cluster.cutPower(1);
    cluster.simulator.getNetwork().healPartitions();
    cluster.runUntilStable();

    assertThat(cluster.getStatus(2).caughtUp()).isFalse();
    setFreeBytes(Integer.MAX_VALUE);
    cluster.commitValues(1);
  }

  @Test
  void shouldReportADownloadThatExceedsTheFreeSpaceAboveTheReserve() {
    requireOversizedDownload();

    assertThat(cluster.getStatus(2).disk()).isEqualTo(DiskCondition.HEALTHY);
    assertThat(cluster.replicaHosts[2].hasDownloadExceedingSpace()).isTrue();
    setFreeBytes(Integer.MAX_VALUE);
    assertThat(cluster.replicaHosts[2].hasDownloadExceedingSpace()).isFalse();
  }

  /** 1,000 values fit only after the deletion of the obsolete file. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100, 1000})
  void shouldDownloadASnapshotThatFreesSpace(int valueCount) {
    createObsoleteFile(50_000);
    setFreeBytes(2400);
    cluster.disks[2].setSpaceRetryDelay(() -> fail("a write waits for space"));
    cluster.simulator.getNetwork().isolateHost(2);
    cluster.commitValues(valueCount);

    cluster.simulator.getNetwork().healPartitions();

    cluster.runUntil(() -> !getFilesDirectory().hasFile(OBSOLETE_FILE_NAME));
    cluster.assertReplicasConverge();
  }

  /** The stored snapshot lists the deleted file, which no peer has any more. */
  @Test
  void shouldRecoverFromACrashAfterDeletingAnObsoleteFile() {
    Arrays.stream(cluster.machines)
        .forEach(machine -> machine.createExtraFile(OBSOLETE_FILE_NAME, 50_000));
    cluster.commitValues(100);
    cluster.simulator.getNetwork().isolateHost(2);
    setFreeBytes(2400);
    cluster.disks[2].setSpaceRetryDelay(() -> fail("a write waits for space"));
    cluster.machines[0].releaseExtraFiles();
    cluster.machines[1].releaseExtraFiles();
    cluster.commitValues(1000);
    cluster.simulator.getNetwork().healPartitions();
    cluster.runUntil(() -> !getFilesDirectory().hasFile(OBSOLETE_FILE_NAME));
    assertThat(cluster.getStatus(2).caughtUp()).isFalse();

    // A power loss could otherwise undo the deletion.
    getFilesDirectory().sync();
    cluster.cutPower(2);
    assertThat(new SnapshotStore(getReplicaDirectory()).loadSnapshot().files())
        .anyMatch(file -> file.name().equals(OBSOLETE_FILE_NAME));
    cluster.startNode(2);

    cluster.assertReplicasConverge();
  }

  @Test
  void shouldKeepSavingSpaceIfASnapshotNeedsMoreThanItFrees() {
    createObsoleteFile(100);
    cluster.simulator.getNetwork().isolateHost(2);
    setFreeBytes(2400);
    cluster.commitValues(100);

    cluster.simulator.getNetwork().healPartitions();
    for (int round = 0; round < 3; round++) {
      cluster.runUntilStable();
    }

    assertThat(cluster.machines[2].values).isEmpty();
    assertThat(getFilesDirectory().hasFile(OBSOLETE_FILE_NAME)).isTrue();
  }

  /** Each snapshot fits alone. The large part is either its state or its retained file. */
  @ParameterizedTest
  @CsvSource({"50000, 1, 2", "0, 60, 1", "0, 60, 2"})
  void shouldNotFillTheDiskWithConcurrentDownloads(
      int stateBytes, int valuesPerEntry, int loopCount) {
    var groups = new ListCluster(2, ListCluster.CONFIG, loopCount);
    groups.simulator.getNetwork().isolateHost(2);
    groups.runUntilStable();
    for (ListMachine machine : groups.allMachines) {
      machine.statePaddingBytes = stateBytes;
    }
    for (int entryIndex = 0; entryIndex < 100; entryIndex++) {
      byte[] payload = encodeValues(valuesPerEntry);
      for (ListMachine leader : groups.allMachines) {
        if (leader.replica.isLeader()) {
          groups
              .hosts[0]
              .getEventLoop(leader.replica.getGroupId() % loopCount)
              .execute(() -> leader.replica.proposeEntry(payload));
        }
      }
      groups.simulator.runFor(Duration.ofMillis(200));
    }
    groups.setFreeBytes(80_000, 2);
    groups.disks[2].setSpaceRetryDelay(() -> fail("a write waits for space"));

    groups.simulator.getNetwork().healPartitions();
    groups.runUntilStable();

    assertThat(groups.nodeReplicas[2].getLoads()).filteredOn(ReplicaLoad::ready).hasSize(1);
    groups.setFreeBytes(Integer.MAX_VALUE, 2);
    assertThat(groups.nodeReplicas[2].getLoads()).hasSize(2).allMatch(ReplicaLoad::ready);
  }

  @Test
  void shouldDownloadIntoTheSpaceOfAnInterruptedSave() {
    Arrays.stream(cluster.machines).forEach(machine -> machine.statePaddingBytes = 50_000);
    cluster.cutPower(2);
    cluster.commitValues(100);
    setFreeBytes(80_000);
    createFile(getReplicaDirectory(), "snapshot.tmp", 45_000);

    cluster.startNode(2);

    cluster.assertReplicasConverge();
  }

  @Test
  void shouldMeasureAWaitingDownloadAgainOnceTheSnapshotHasShrunk() {
    requireOversizedDownload();
    assertThat(cluster.getStatus(2).caughtUp()).isFalse();

    Arrays.stream(cluster.machines).forEach(machine -> machine.statePaddingBytes = 0);
    cluster.commitValues(100);

    cluster.runUntil(() -> cluster.getStatus(2).caughtUp());
    cluster.assertReplicasConverge();
  }

  private static byte[] encodeValues(int valueCount) {
    ByteWriter payload = new ByteWriter();
    IntStream.range(0, valueCount).mapToObj(ListMachine::encodeValue).forEach(payload::writeBytes);
    return payload.toByteArray();
  }

  private void createObsoleteFile(int length) {
    createFile(getFilesDirectory(), OBSOLETE_FILE_NAME, length);
  }

  private static void createFile(Directory directory, String name, int length) {
    try (StorageFile file = directory.createFile(name)) {
      file.write(0, new byte[length], 0, length);
    }
  }

  private Directory getReplicaDirectory() {
    return cluster.disks[2].getRoot().openSubdirectory("shard-0");
  }

  private Directory getFilesDirectory() {
    return getReplicaDirectory().openSubdirectory("files");
  }

  private void setFreeBytes(long freeBytes) {
    cluster.disks[2].setCapacityBytes(cluster.disks[2].getUsedBytes() + freeBytes);
    cluster.runUntilStable();
  }

  /** Makes node 2 need a snapshot that exceeds its free space. */
  private void requireOversizedDownload() {
    Arrays.stream(cluster.machines).forEach(machine -> machine.statePaddingBytes = 50_000);
    cluster.simulator.getNetwork().isolateHost(2);
    setFreeBytes(40_000);
    cluster.commitValues(100);
    cluster.simulator.getNetwork().healPartitions();
    cluster.runUntilStable();
  }
}
