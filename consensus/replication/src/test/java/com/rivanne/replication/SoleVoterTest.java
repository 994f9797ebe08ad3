package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.raft.WaitReason;
import com.rivanne.testkit.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 starts with a membership in which it is the only voter. */
class SoleVoterTest {
  private final ListCluster cluster = new ListCluster();

  @BeforeEach
  void shrinkGroup() {
    cluster.placeGroups(List.of(0));
    cluster.runUntilStable();
    assertThat(cluster.getStatus(0).raft().membership().voterIds()).containsExactly(0);
    cluster.commitValues(5);
  }

  @Test
  void shouldNotLeadWithADiskFromBeforeTheGroupGrew() {
    MemoryDisk.Image backup = cluster.disks[0].captureImage();
    cluster.placeGroups(List.of(0, 1, 2));
    cluster.runUntilStable();
    cluster.commitValues(5);

    cluster.cutPower(0);
    cluster.disks[0].restoreImage(backup);
    cluster.simulator.getNetwork().isolateHost(0);
    cluster.startNode(0);
    cluster.runUntilStable();

    assertThat(cluster.findLeaderIds()).hasSize(1).doesNotContain(0);
    assertThat(cluster.getStatus(0).raft().waitReason()).isEqualTo(WaitReason.HANDSHAKE);
    assertThat(cluster.getStatus(0).raft().awaitedIds()).containsExactly(1, 2);
    cluster.simulator.getNetwork().healPartitions();
    cluster.assertReplicasConverge();
  }

  @Test
  void shouldGrowToNodesThatWerePlacedWhileItWasDown() {
    cluster.cutPower(0);
    cluster.placeGroups(List.of(0, 1, 2));

    cluster.startNode(0);

    cluster.assertReplicasConverge();
    assertThat(cluster.getStatus(0).raft().membership().voterIds()).hasSize(3);
  }

  @Test
  void shouldLeadOnceADeadNodeIsRemovedFromThePlacement() {
    cluster.cutPower(0);
    cluster.cutPower(1);
    cluster.placeGroups(List.of(0, 1));
    cluster.startNode(0);
    cluster.runUntilStable();
    assertThat(cluster.findLeaderIds()).isEmpty();

    cluster.placeGroups(List.of(0));
    cluster.commitValues(1);

    assertThat(cluster.machines[0].values).isEqualTo(cluster.committedValues);
  }
}
