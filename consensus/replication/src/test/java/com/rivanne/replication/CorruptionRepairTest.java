package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteWriter;
import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.storage.Extent;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.disk.FileDamage;
import com.rivanne.testkit.disk.MemoryDisk;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptionRepairTest {
  private static final String VALUES_PATH = "shard-0/files/" + ListMachine.FILE_NAME;
  private static final String SNAPSHOT_PATH = "shard-0/snapshot";

  private final ListCluster cluster = new ListCluster();

  @BeforeEach
  void commitUntilEveryReplicaHasASnapshot() {
    cluster.commitValues(500);
    cluster.runUntilStable();
  }

  @ParameterizedTest
  @EnumSource
  void shouldHealEachFileOfAStoppedNode(FileDamage damage) {
    MemoryDisk.Image image = cluster.disks[0].captureImage();
    for (String path : image.contentsByPath().keySet()) {
      cluster.cutPower(0);
      cluster.disks[0].restoreImage(image);
      damage.applyTo(cluster.disks[0], path);
      cluster.startNode(0);

      assertDisksAreIntact();
    }
  }

  @ParameterizedTest
  @EnumSource
  void shouldFindColdCorruptionOnARunningLeader(FileDamage damage) {
    long term = cluster.getStatus(0).raft().term();

    damage.applyTo(cluster.disks[0], VALUES_PATH);

    assertDisksAreIntact();
    assertThat(cluster.getStatus(0).raft().term()).isGreaterThan(term);
  }

  @ParameterizedTest
  @EnumSource
  void shouldRewriteTheSnapshotOfARunningReplica(FileDamage damage) {
    damage.applyTo(cluster.disks[1], SNAPSHOT_PATH);

    assertDisksAreIntact();
  }

  @ParameterizedTest
  @EnumSource
  void shouldHealARetainedFileAndTheSnapshotTogether(FileDamage damage) {
    damage.applyTo(cluster.disks[1], VALUES_PATH);
    damage.applyTo(cluster.disks[1], SNAPSHOT_PATH);
    cluster.machines[1].replica.reportCorruption(ListMachine.FILE_NAME);

    assertDisksAreIntact();
  }

  @Test
  void shouldAssembleAFileThatIsCorruptInADifferentExtentOnEachReplica() {
    cluster.commitEntries(12, Extent.MAX_BYTES / ListMachine.RECORD_BYTES / 4);
    cluster.runUntilStable();

    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.cutPower(nodeId);
      cluster.disks[nodeId].flipBit(VALUES_PATH, nodeId * Extent.MAX_BYTES + 9);
      cluster.startNode(nodeId);
    }

    assertDisksAreIntact();
  }

  @Test
  void shouldNeverStoreACorruptExtentOfASource() {
    byte expectedByte = readValuesFile(0)[9];
    cluster.cutPower(2);
    cluster.disks[2].wipeFiles();
    // The scrubber of node 0 would otherwise repair the file before node 2 asks for it.
    cluster.startNode(2);
    cluster.runUntil(() -> cluster.machines[2] != null && cluster.getStatus(2).caughtUp());
    cluster.runUntil(() -> !cluster.getStatus(2).caughtUp());
    cluster.disks[0].flipBit(VALUES_PATH, 9);

    cluster.runUntil(() -> readValuesFile(2).length > 0);

    assertThat(readValuesFile(2)[9]).isEqualTo(expectedByte);
    assertDisksAreIntact();
  }

  @Test
  void shouldRestoreWithoutPeersIfTheSnapshotIsIntact() {
    cluster.cutPower(0);
    cluster.cutPower(2);

    cluster.machines[1].replica.reportCorruption(ListMachine.FILE_NAME);
    cluster.runUntilStable();

    assertThat(cluster.getStatus(1).caughtUp()).isTrue();
    assertThat(cluster.machines[1].values).isEqualTo(cluster.committedValues);
  }

  @Test
  void shouldReturnToTheLocalSnapshotIfNoPeerServesADownload() {
    cluster.simulator.getNetwork().isolateHost(2);
    cluster.commitValues(3000);
    cluster.simulator.getNetwork().healPartitions();
    cluster.runUntil(() -> !cluster.getStatus(2).caughtUp());

    cluster.cutPower(0);
    cluster.cutPower(1);
    cluster.runUntilStable();

    assertThat(cluster.getStatus(2).caughtUp()).isTrue();
  }

  @Test
  void shouldReportCorruptionUntilAnIntactPeerReturns() {
    cluster.cutPower(2);
    FileDamage.FLIP_BIT.applyTo(cluster.disks[0], VALUES_PATH);
    FileDamage.FLIP_BIT.applyTo(cluster.disks[1], VALUES_PATH);
    cluster.runUntilStable();
    assertThat(cluster.getStatus(0).disk()).isEqualTo(DiskCondition.CORRUPT);

    cluster.startNode(2);

    assertDisksAreIntact();
  }

  @ParameterizedTest
  @EnumSource
  void shouldLoseNothingWhileEveryReplicaLacksItsSnapshot(FileDamage damage) {
    cluster.commitValues(3);
    List<MemoryDisk.Image> images = stopAllNodes();
    for (MemoryDisk disk : cluster.disks) {
      damage.applyTo(disk, SNAPSHOT_PATH);
    }

    assertRestartsKeepShardFiles();

    assertThat(cluster.getStatus(0).disk()).isEqualTo(DiskCondition.CORRUPT);
    List<MemoryDisk.Image> damagedImages = stopAllNodes();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      damagedImages
          .get(nodeId)
          .contentsByPath()
          .put(SNAPSHOT_PATH, images.get(nodeId).contentsByPath().get(SNAPSHOT_PATH));
      cluster.disks[nodeId].restoreImage(damagedImages.get(nodeId));
      cluster.startNode(nodeId);
    }
    assertDisksAreIntact();
  }

  @Test
  void shouldElectALeaderWithOneSnapshotCorruptAndAnotherDiskEmpty() {
    stopAllNodes();
    cluster.disks[0].flipBit(SNAPSHOT_PATH, 20);
    cluster.disks[1].wipeFiles();

    IntStream.range(0, 3).forEach(cluster::startNode);

    cluster.assertReplicasConverge();
  }

  @Test
  void shouldElectALeaderIfTheReplicaWithTheCorruptSnapshotHasTheLongestLog() {
    cluster.cutPower(2);
    cluster.commitValues(1);
    stopAllNodes();
    cluster.disks[0].flipBit(SNAPSHOT_PATH, 20);
    cluster.disks[1].wipeFiles();

    IntStream.range(0, 3).forEach(cluster::startNode);

    cluster.runUntilStable();
    assertThat(cluster.findLeaderIds()).hasSize(1);
    cluster.assertReplicasConverge();
  }

  @Test
  void shouldKeepAValueThatOnlyTheReplicaWithTheCorruptSnapshotHasBesideAnOldDisk() {
    var backup = cluster.disks[1].captureImage();
    cluster.cutPower(2);
    cluster.commitValues(1);
    stopAllNodes();
    cluster.disks[0].flipBit(SNAPSHOT_PATH, 20);
    cluster.disks[1].restoreImage(backup);

    IntStream.range(0, 3).forEach(cluster::startNode);

    cluster.assertReplicasConverge();
  }

  @Test
  void shouldPassTheEntriesOfACorruptSnapshotToPeersThatAreLowOnSpace() {
    var backup = cluster.disks[1].captureImage();
    cluster.cutPower(2);
    cluster.commitValues(1);
    stopAllNodes();
    cluster.disks[0].flipBit(SNAPSHOT_PATH, 20);
    cluster.disks[1].restoreImage(backup);
    IntStream.range(1, 3).forEach(cluster::startNode);
    cluster.setFreeBytes(1200, 1, 2);

    cluster.startNode(0);

    cluster.runUntil(
        () -> {
          // A node frees parts of its log, which must not restore its reserve.
          for (MemoryDisk disk : List.of(cluster.disks[1], cluster.disks[2])) {
            disk.setCapacityBytes(disk.getUsedBytes() + 1200);
          }
          return !cluster.findLeaderIds().isEmpty();
        });
    cluster.setFreeBytes(Integer.MAX_VALUE, 1, 2);
    cluster.assertReplicasConverge();
  }

  @ParameterizedTest
  @ValueSource(strings = {".*\\.wal", ".*\\.wal|.*/snapshot"})
  void shouldKeepTheFilesWhileEveryReplicaLacksItsLog(String deletedPathPattern) {
    cluster.commitValues(3);
    cluster.runUntilStable();
    stopAllNodes();
    for (MemoryDisk disk : cluster.disks) {
      disk.listPaths().stream()
          .filter(path -> path.matches(deletedPathPattern))
          .forEach(path -> FileDamage.DELETE.applyTo(disk, path));
    }

    assertRestartsKeepShardFiles();
  }

  @Test
  void shouldKeepTheFilesWhileEveryReplicaHasAnOutdatedSnapshot() {
    byte[] outdated = cluster.disks[0].captureImage().contentsByPath().get(SNAPSHOT_PATH);
    cluster.commitValues(500);
    List<MemoryDisk.Image> images = stopAllNodes();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      images.get(nodeId).contentsByPath().put(SNAPSHOT_PATH, outdated);
      cluster.disks[nodeId].restoreImage(images.get(nodeId));
    }

    assertRestartsKeepShardFiles();
  }

  @Test
  void shouldRepairAnUnreadableBlockAtTheEndOfTheSnapshotsPartOfAFile() {
    cluster.commitValues(3);
    cluster.runUntilStable();
    cluster.hosts[1].killProcess();
    cluster.disks[1].restartProcess();
    var store = new SnapshotStore(cluster.disks[1].getRoot().openSubdirectory("shard-0"));
    long listedLength = store.loadSnapshot().files().getFirst().length();
    assertThat(listedLength).isLessThan(readValuesFile(1).length);
    assertThat(listedLength % MemoryDisk.BLOCK_BYTES).isPositive();

    cluster.disks[1].loseByte(VALUES_PATH, (int) listedLength);
    cluster.startNode(1);

    assertDisksAreIntact();
  }

  @Test
  void shouldAssembleAFileThatIsUnreadableInADifferentExtentOnEachReplica() {
    cluster.commitEntries(12, Extent.MAX_BYTES / ListMachine.RECORD_BYTES / 4);
    cluster.runUntilStable();

    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.disks[nodeId].loseByte(VALUES_PATH, nodeId * Extent.MAX_BYTES + 9);
    }

    assertDisksAreIntact();
  }

  /** Kills the processes, whose unsynced writes stay visible, and returns the disks' contents. */
  private List<MemoryDisk.Image> stopAllNodes() {
    Arrays.stream(cluster.hosts).forEach(SimulatedHost::killProcess);
    Arrays.stream(cluster.disks).forEach(MemoryDisk::restartProcess);
    return Arrays.stream(cluster.disks).map(MemoryDisk::captureImage).toList();
  }

  private void assertRestartsKeepShardFiles() {
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      List<MemoryDisk.Image> images = stopAllNodes();
      IntStream.range(0, 3).forEach(cluster::startNode);
      cluster.runUntilStable();
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        assertThat(cluster.disks[nodeId].captureImage().contentsByPath())
            .containsAllEntriesOf(
                images.get(nodeId).contentsByPath().subMap("shard-0/", "shard-1/"));
      }
    }
  }

  private byte[] readValuesFile(int nodeId) {
    return cluster.disks[nodeId].captureImage().contentsByPath().get(VALUES_PATH);
  }

  private void assertDisksAreIntact() {
    cluster.assertReplicasConverge();
    ByteWriter expected = new ByteWriter();
    cluster.committedValues.forEach(value -> expected.writeBytes(ListMachine.encodeValue(value)));
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      assertThat(Arrays.mismatch(readValuesFile(nodeId), expected.toByteArray())).isNegative();
      var store = new SnapshotStore(cluster.disks[nodeId].getRoot().openSubdirectory("shard-0"));
      assertThat(store.loadSnapshot()).isNotNull();
    }
  }
}
