package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.testkit.disk.FileDamage;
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

  @Test
  void shouldRefuseASnapshotOfUnknownOwnerAtEveryStart() {
    cluster.disks[2].listPaths().stream()
        .filter(path -> path.equals("identity") || path.endsWith(".wal"))
        .forEach(path -> FileDamage.DELETE.applyTo(cluster.disks[2], path));

    for (int startCount = 0; startCount < 2; startCount++) {
      assertThatThrownBy(() -> cluster.startNode(2)).hasMessageContaining("may belong to another");
      cluster.cutPower(2);
    }
  }

  @ParameterizedTest
  @EnumSource
  void shouldRestoreTheIdentityFileFromItsOwnLog(FileDamage damage) {
    damage.applyTo(cluster.disks[2], "identity");

    cluster.startNode(2);

    cluster.assertReplicasConverge();
  }
}
