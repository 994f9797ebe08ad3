package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.testkit.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 2 deletes its replica, and joins again through peers that do not know its last boot. */
class RejoinedReplicaTest {
  private static final int RESTART_COUNT = 3;

  private final ListCluster cluster = new ListCluster();

  @Test
  void shouldKeepRunningAfterAPeerNamesTheBootOfTheDeletedReplica() {
    cluster.commitValues(5);
    cluster.cutPower(2);
    cluster.placeGroups(List.of(0, 1));
    cluster.runUntilStable();
    cluster.cutPower(0);
    cluster.cutPower(1);
    MemoryDisk.Image imageWithoutBoot = cluster.disks[1].captureImage();

    announceUnreservedBoot();
    cluster.startNode(1);
    cluster.runUntilStable();
    assertThat(cluster.replicaHosts[2].getStatuses()).isEmpty();
    MemoryDisk.Image imageWithBoot = cluster.disks[1].captureImage();

    restartFromImage(1, imageWithoutBoot);
    cluster.startNode(0);
    cluster.placeGroups(List.of(0, 1, 2));
    cluster.assertReplicasConverge();

    restartFromImage(1, imageWithBoot);
    cluster.runUntilStable();

    assertThat(cluster.hosts[2].isAlive()).isTrue();
    cluster.commitValues(1);
    cluster.assertReplicasConverge();
  }

  /** Each restart raises the boot number of node 2, so that the nonce does not decide the order. */
  private void announceUnreservedBoot() {
    for (int round = 0; round < RESTART_COUNT; round++) {
      cluster.startNode(2);
      cluster.runUntilStable();
      cluster.cutPower(2);
    }
    cluster.startNode(2);
    cluster.callOnLoop(2, cluster.replicaHosts[2]::trustDisk);
    cluster.runUntilStable();
  }

  private void restartFromImage(int nodeId, MemoryDisk.Image image) {
    cluster.cutPower(nodeId);
    cluster.disks[nodeId].restoreImage(image);
    cluster.startNode(nodeId);
  }
}
