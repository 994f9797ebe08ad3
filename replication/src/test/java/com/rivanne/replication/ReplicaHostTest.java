package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.storage.StorageException;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaHostTest {
  private final ListCluster cluster = new ListCluster();

  @Test
  void shouldKeepCommittedEntriesWhenEveryNodeLosesPower() {
    cluster.commitValues(500);
    IntStream.range(0, 3).forEach(cluster::cutPower);
    IntStream.range(0, 3).forEach(cluster::startNode);
    assertReplicasConverge();
  }

  @Test
  void shouldRecycleTheLogWhileAFollowerIsDownAndThenSendItASnapshot() {
    cluster.commitValues(100);
    cluster.cutPower(2);
    cluster.commitValues(3000);
    cluster.runUntilStable();
    // The values take 24,000 bytes. Their log entries would take at least 192,000 more.
    assertThat(cluster.disks[0].getUsedBytes()).isLessThan(80_000);

    cluster.startNode(2);
    assertReplicasConverge();
  }

  @Test
  void shouldRefillAnEmptyDiskAndReturnLeadershipToThePreferredNode() {
    cluster.commitValues(500);
    cluster.cutPower(0);
    cluster.disks[0].wipeFiles();
    cluster.commitValues(10);
    cluster.startNode(0);
    assertReplicasConverge();
    assertThat(cluster.findLeaderIds()).containsExactly(0);
  }

  @Test
  void shouldCatchUpFromARolledBackDisk() {
    cluster.commitValues(300);
    MemoryDisk.Image backup = cluster.disks[1].captureImage();
    cluster.commitValues(300);
    cluster.cutPower(1);
    cluster.disks[1].restoreImage(backup);
    cluster.startNode(1);
    assertReplicasConverge();
  }

  @ParameterizedTest
  @ValueSource(strings = {"files/values", "snapshot", "identity"})
  void shouldRepairACorruptFileFromAPeer(String pathSuffix) {
    cluster.commitValues(500);
    cluster.runUntilStable();
    cluster.cutPower(0);
    MemoryDisk disk = cluster.disks[0];
    String path =
        disk.listPaths().stream().filter(name -> name.endsWith(pathSuffix)).findAny().orElseThrow();
    disk.flipBit(path, 20);
    cluster.startNode(0);
    assertReplicasConverge();
  }

  @Test
  void shouldRefuseAnotherNodesDataDirectory() {
    cluster.cutPower(1);
    cluster.disks[1].restoreImage(cluster.disks[2].captureImage());
    assertThatThrownBy(() -> cluster.startNode(1))
        .isInstanceOf(StorageException.class)
        .hasMessageContaining("belongs to node 2");
  }

  @Test
  void shouldWaitForTrustWhenOneReplicaIsDeadAndAnotherRestarts() {
    cluster.commitValues(10);
    cluster.cutPower(0);
    cluster.cutPower(1);
    cluster.startNode(1);
    cluster.runUntilStable();
    assertThat(cluster.findLeaderIds()).isEmpty();

    assertThat(cluster.callOnLoop(1, cluster.replicaHosts[1]::trustDisk)).isEmpty();
    cluster.commitValues(10);
    cluster.startNode(0);
    assertReplicasConverge();
  }

  @Test
  void shouldHandOverLeadershipWhileTheDiskIsStalled() {
    cluster.hosts[0].stallWorkers(WorkerKind.DEDICATED);
    cluster.commitValues(1);
    cluster.runUntilStable();
    assertThat(cluster.findLeaderIds()).hasSize(1).doesNotContain(0);

    cluster.hosts[0].resumeWorkers();
    assertReplicasConverge();
    assertThat(cluster.findLeaderIds()).containsExactly(0);
  }

  @Test
  void shouldHandOverLeadershipWhenDiskSpaceIsLow() {
    cluster.disks[0].setCapacityBytes(cluster.disks[0].getUsedBytes() + 9000);
    cluster.runUntilStable();
    assertThat(cluster.machines[0].replica.isDiskSpaceLow()).isTrue();
    assertThat(cluster.findLeaderIds()).hasSize(1).doesNotContain(0);
  }

  @Test
  void shouldFailAReadOnAnIsolatedLeader() {
    cluster.simulator.getNetwork().isolate(0);
    List<Boolean> outcomes = startRead();
    cluster.runUntilStable();
    assertThat(outcomes).containsExactly(false);
  }

  @Test
  void shouldDelayAReadUntilASuspendedEntryIsApplied() {
    ListMachine leader = cluster.machines[0];
    leader.suspended = true;
    cluster.callOnLoop(0, () -> leader.replica.propose(ListMachine.encodeValue(7)));
    cluster.runUntilStable();
    List<Boolean> outcomes = startRead();
    cluster.runUntilStable();
    assertThat(outcomes).isEmpty();

    leader.suspended = false;
    cluster.hosts[0].getEventLoop(0).execute(leader.replica::resumeApply);
    cluster.runUntilStable();
    assertThat(outcomes).containsExactly(true);
    assertThat(leader.values).containsExactly(7);
  }

  private List<Boolean> startRead() {
    List<Boolean> outcomes = new ArrayList<>();
    Replica replica = cluster.machines[0].replica;
    cluster.hosts[0].getEventLoop(0).execute(() -> replica.confirmRead(outcomes::add));
    return outcomes;
  }

  private void assertReplicasConverge() {
    cluster.runUntilStable();
    assertThat(cluster.machines)
        .allSatisfy(machine -> assertThat(machine.values).isEqualTo(cluster.committedValues));
  }
}
