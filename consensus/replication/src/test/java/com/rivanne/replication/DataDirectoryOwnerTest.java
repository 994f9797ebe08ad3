package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.raft.Trust;
import com.rivanne.storage.Directory;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.storage.wal.WalAppender;
import com.rivanne.storage.wal.WriteAheadLog;
import com.rivanne.testkit.disk.FileDamage;
import com.rivanne.testkit.disk.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DataDirectoryOwnerTest {
  private final ListCluster cluster = new ListCluster();

  @BeforeEach
  void stopNodeWithASnapshot() {
    cluster.commitValues(200);
    cluster.runUntilStable();
    cluster.cutPower(2);
  }

  @ParameterizedTest
  @EnumSource
  void shouldRefuseTheLogOfAnotherNodeWithoutItsIdentityFile(FileDamage damage) {
    cluster.disks[2].restoreImage(cluster.disks[1].captureImage());
    damage.applyTo(cluster.disks[2], "identity");

    assertThatThrownBy(() -> cluster.startNode(2)).hasMessageContaining("belongs to node 1");
  }

  @ParameterizedTest
  @EnumSource
  void shouldHealWithoutItsIdentityFileAndItsLog(FileDamage damage) {
    damageOwnerRecords(damage);

    cluster.startNode(2);

    cluster.assertReplicasConverge();
  }

  @Test
  void shouldKeepButNotLoadASnapshotOfUnknownOwnerAtEveryStart() {
    cluster.cutPower(0);
    cluster.cutPower(1);
    cluster.disks[2].restoreImage(cluster.disks[1].captureImage());
    var replicaDirectory = cluster.disks[2].getRoot().openSubdirectory("shard-0");
    long snapshotIndex = new SnapshotStore(replicaDirectory).loadSnapshot().index();
    damageOwnerRecords(FileDamage.DELETE);

    for (int startCount = 0; startCount < 2; startCount++) {
      cluster.startNode(2);
      cluster.runUntilStable();
      assertThat(cluster.getStatus(2).appliedIndex()).isZero();
      assertThat(cluster.getStatus(2).raft().trust()).isEqualTo(Trust.DAMAGED);
      cluster.cutPower(2);
    }

    cluster
        .disks[2]
        .getRoot()
        .openSubdirectory("shard-0")
        .renameFile("snapshot.unowned", "snapshot");
    cluster.startNode(2);
    cluster.runUntilStable();
    assertThat(cluster.getStatus(2).appliedIndex()).isEqualTo(snapshotIndex);
  }

  @ParameterizedTest
  @EnumSource
  void shouldRestoreTheIdentityFileFromItsOwnLog(FileDamage damage) {
    damage.applyTo(cluster.disks[2], "identity");

    cluster.startNode(2);

    cluster.assertReplicasConverge();
  }

  @ParameterizedTest
  @EnumSource
  void shouldRefuseAnIntactLogWithoutAnOwnerUntilTheIdentityFileIsBack(FileDamage damage) {
    writeLogWithoutOwner();
    MemoryDisk.Image intactImage = cluster.disks[2].captureImage();
    damage.applyTo(cluster.disks[2], "identity");

    for (int startCount = 0; startCount < 2; startCount++) {
      assertThatThrownBy(() -> cluster.startNode(2))
          .hasMessageContaining("the write-ahead log names no owner");
      cluster.cutPower(2);
    }

    assertThat(cluster.disks[2].listPaths()).contains("shard-0/snapshot");
    cluster.disks[2].restoreImage(intactImage);
    cluster.startNode(2);
    cluster.assertReplicasConverge();
  }

  /** Earlier releases wrote no owner record. */
  private void writeLogWithoutOwner() {
    Directory directory = cluster.disks[2].getRoot().openSubdirectory("wal");
    directory.listFiles().forEach(directory::deleteFile);
    try (WriteAheadLog log =
        WriteAheadLog.open(directory, ListCluster.CONFIG.wal(), Runnable::run, Runnable::run)
            .log()) {
      WalAppender appender = log.createAppender(Runnable::run);
      appender.appendCommitIndex(0, 0);
      appender.submitRecords(() -> {});
    }
  }

  private void damageOwnerRecords(FileDamage damage) {
    assertThat(cluster.disks[2].listPaths()).contains("shard-0/snapshot");
    cluster.disks[2].listPaths().stream()
        .filter(path -> path.equals("identity") || path.endsWith(".wal"))
        .forEach(path -> damage.applyTo(cluster.disks[2], path));
  }
}
