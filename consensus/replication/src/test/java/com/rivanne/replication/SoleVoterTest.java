package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.raft.WaitReason;
import com.rivanne.testkit.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void shouldNotLeadOnItsFirstMachineAfterTheGroupGrewOnAnother() {
    MemoryDisk firstMachine = cluster.disks[0];
    cluster.hosts[0].killProcess();
    cluster.disks[0] = new MemoryDisk(3);
    cluster.disks[0].restoreImage(firstMachine.captureImage());
    cluster.startNode(0);
    cluster.placeGroups(List.of(0, 1, 2));
    cluster.runUntilStable();
    cluster.commitValues(5);

    cluster.cutPower(0);
    firstMachine.restartProcess();
    cluster.disks[0] = firstMachine;
    cluster.simulator.getNetwork().isolateHost(0);
    cluster.startNode(0);
    cluster.runUntilStable();

    assertThat(cluster.findLeaderIds()).hasSize(1).doesNotContain(0);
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

  /** The backup is taken either before the placement on three nodes, or while it is in progress. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotLeadWithAnOldDiskIfTheNewestPlacementOmitsTheOtherVoters(boolean isGrowing) {
    cluster.simulator.getNetwork().isolateHost(0);
    if (isGrowing) {
      cluster.placeGroups(List.of(0, 1, 2));
      cluster.runUntilStable();
    }
    MemoryDisk.Image backup = cluster.disks[0].captureImage();
    if (!isGrowing) {
      cluster.placeGroups(List.of(0, 1, 2));
    }
    cluster.simulator.getNetwork().healPartitions();
    cluster.runUntilStable();
    cluster.commitValues(5);
    List.of(0, 1, 2).forEach(cluster::cutPower);
    cluster.disks[0].restoreImage(backup);
    cluster.placeGroups(List.of(0));

    cluster.startNode(0);
    cluster.runUntilStable();

    assertThat(cluster.findLeaderIds()).isEmpty();
    assertThat(cluster.getStatus(0).raft().awaitedIds()).containsExactly(1, 2);
    List.of(1, 2).forEach(cluster::startNode);
    cluster.runUntilStable();
    assertThat(cluster.findLeaderIds()).containsExactly(0);
    assertThat(cluster.machines[0].values).isEqualTo(cluster.committedValues);
  }

  @Test
  void shouldLeadWithoutADeadNodeThatNoPlacementSinceItsOwnHasNamed() {
    cluster.cutPower(0);
    cluster.cutPower(1);
    cluster.placeGroups(List.of(0, 2));

    cluster.startNode(0);

    cluster.commitValues(1);
  }

  @Test
  void shouldLeadWithoutADeadNodeIfAnotherHasSeenThePlacementUnchanged() {
    missTwoRevisions();

    cluster.startNode(0);
    cluster.runUntilStable();

    assertThat(cluster.findLeaderIds()).containsExactly(0);
    cluster.commitValues(1);
    assertThat(cluster.machines[0].values).isEqualTo(cluster.committedValues);
  }

  @Test
  void shouldLeadWithoutADeadNodeAfterTheOthersHaveRestarted() {
    missTwoRevisions();
    cluster.cutPower(2);
    cluster.startNode(2);

    cluster.startNode(0);
    cluster.runUntilStable();

    assertThat(cluster.findLeaderIds()).containsExactly(0);
  }

  @Test
  void shouldNotLeadOnTheAnswerOfANodeWhosePlacementFileIsCorrupt() {
    missTwoRevisions();
    cluster.cutPower(2);
    cluster.disks[2].flipBit("placements", 20);
    cluster.startNode(2);

    assertSoleVoterAwaitsDeadNode();
  }

  @Test
  void shouldNotLeadOnTheAnswerOfANodeThatWasDownDuringARevision() {
    missTwoRevisions();
    cluster.cutPower(2);
    cluster.placeGroups(List.of(0, 1));
    cluster.placeGroups(List.of(0));
    cluster.startNode(2);

    assertSoleVoterAwaitsDeadNode();
  }

  /** Node 2 runs at the end, and either has seen the placement on node 1 or was down then. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotLeadWithAnOldDiskOnTheAnswerOfANodeOutsideTheGroup(boolean isRestarted) {
    MemoryDisk.Image backup = cluster.disks[0].captureImage();
    if (isRestarted) {
      cluster.cutPower(2);
    }
    cluster.placeGroups(List.of(0, 1));
    cluster.runUntilStable();
    cluster.commitValues(5);
    missTwoRevisions();
    cluster.disks[0].restoreImage(backup);
    if (isRestarted) {
      cluster.startNode(2);
    }

    assertSoleVoterAwaitsDeadNode();

    cluster.startNode(1);
    cluster.runUntilStable();
    assertThat(cluster.machines[0].values).isEqualTo(cluster.committedValues);
  }

  @Test
  void shouldNotLeadOnTheAnswerOfANodeThatHasSkippedARevision() {
    List.of(0, 1).forEach(cluster::cutPower);
    cluster.placeGroups(List.of(0, 1));
    cluster.placeGroups(List.of(0));
    cluster.runUntilStable();
    cluster.placeGroups(List.of(0));

    assertSoleVoterAwaitsDeadNode();
  }

  @Test
  void shouldNotLeadOnTheAnswerOfANodeThatHasSeenOnlyAnotherPlacement() {
    List.of(0, 1).forEach(cluster::cutPower);
    for (int count = 0; count < 2; count++) {
      cluster.placeGroups(List.of(0, 1));
      cluster.runUntilStable();
    }
    cluster.startNode(0);
    cluster.runUntilStable();
    cluster.placeGroups(List.of(0));
    cluster.runUntilStable();

    assertThat(cluster.findLeaderIds()).isEmpty();
  }

  /** Node 0 cannot tell whether the group grew to node 1 after a backup of its disk. */
  @Test
  void shouldLeadOnlyAfterTrustIfADeadNodeIsRemovedFromThePlacement() {
    cluster.cutPower(0);
    cluster.cutPower(1);
    cluster.placeGroups(List.of(0, 1));
    cluster.startNode(0);
    cluster.runUntilStable();
    assertThat(cluster.findLeaderIds()).isEmpty();

    cluster.placeGroups(List.of(0));
    cluster.runUntilStable();
    assertThat(cluster.findLeaderIds()).isEmpty();
    assertThat(cluster.getStatus(0).raft().awaitedIds()).containsExactly(1);

    cluster.callOnLoop(0, cluster.replicaHosts[0]::trustDisk);
    cluster.commitValues(1);

    assertThat(cluster.machines[0].values).isEqualTo(cluster.committedValues);
  }

  /** Stops nodes 0 and 1, and publishes two placements on node 0 alone. */
  private void missTwoRevisions() {
    List.of(0, 1).forEach(cluster::cutPower);
    for (int count = 0; count < 2; count++) {
      cluster.placeGroups(List.of(0));
      cluster.runUntilStable();
    }
  }

  private void assertSoleVoterAwaitsDeadNode() {
    cluster.startNode(0);
    cluster.runUntilStable();

    assertThat(cluster.findLeaderIds()).isEmpty();
    assertThat(cluster.getStatus(0).raft().awaitedIds()).containsExactly(1);
  }
}
