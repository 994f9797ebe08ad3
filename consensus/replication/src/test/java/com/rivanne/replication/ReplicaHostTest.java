package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.raft.RaftRole;
import com.rivanne.raft.Trust;
import com.rivanne.replication.host.ReplicaStatus;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.storage.StorageException;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaHostTest {
  private final ListCluster cluster = new ListCluster();

  @Test
  void shouldReportLeadershipOnlyAfterReplayingTheLog() {
    cluster.commitValues(20);
    cluster.runUntilStable();
    long appliedIndex = cluster.getStatus(0).appliedIndex();
    List<Integer> nodeIds = List.of(0, 1, 2);
    nodeIds.forEach(cluster::cutPower);
    nodeIds.forEach(cluster::startNode);

    cluster.runUntil(
        () ->
            !listStartedStatuses(nodeIds, status -> status.raft().role() == RaftRole.LEADER)
                .isEmpty());
    assertThat(listStartedStatuses(nodeIds, ReplicaStatus::leading)).isEmpty();
    cluster.runUntil(() -> !listStartedStatuses(nodeIds, ReplicaStatus::leading).isEmpty());

    assertThat(listStartedStatuses(nodeIds, ReplicaStatus::leading).getFirst().appliedIndex())
        .isGreaterThan(appliedIndex);
  }

  @Test
  void shouldKeepCommittedEntriesWhenEveryNodeLosesPower() {
    cluster.commitValues(500);
    IntStream.range(0, 3).forEach(cluster::cutPower);
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.assertReplicasConverge();
  }

  /** The simulator overwrites a frame as soon as the loop that received it has handled it. */
  @Test
  void shouldKeepEntriesThatArriveOnTheLoopWhichAFollowerHasLeft() {
    ListCluster twoLoops = new ListCluster(1, ListCluster.CONFIG, 2);

    for (int loopIndex : List.of(1, 0, 1, 0)) {
      twoLoops.nodeReplicas[2].moveReplica(0, loopIndex);
      twoLoops.commitValues(5);
      twoLoops.runUntilStable();

      assertThat(twoLoops.replicaHosts[2].getStatuses()).hasSize(1 - loopIndex);
      assertThat(twoLoops.machines[2].values).isEqualTo(twoLoops.committedValues);
    }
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
    cluster.assertReplicasConverge();
  }

  @Test
  void shouldRefillAnEmptyDiskAndReturnLeadershipToThePreferredNode() {
    cluster.commitValues(500);
    cluster.cutPower(0);
    cluster.disks[0].wipeFiles();
    cluster.commitValues(10);
    cluster.startNode(0);
    cluster.assertReplicasConverge();
    assertThat(cluster.findLeaderIds()).containsExactly(0);
  }

  @Test
  void shouldRefillAWipedFollowerWhileTheSameLeaderKeepsCommitting() {
    cluster.commitValues(500);
    cluster.cutPower(2);
    cluster.disks[2].wipeFiles();
    cluster.startNode(2);

    cluster.commitValues(1000);
    ListMachine refilled = cluster.machines[2];
    cluster.commitValues(2000);

    // One batch interval, and the delay of the last commit notice.
    cluster.simulator.runFor(Duration.ofMillis(105));
    assertThat(refilled.values).hasSize(3500);
    assertThat(cluster.findLeaderIds()).containsExactly(0);
    cluster.assertReplicasConverge();
  }

  @Test
  void shouldBoundTheTotalLogThatOneEventLoopReplays() {
    var twoGroups = new ListCluster(2);
    // The lower bound applies while the last snapshots are 20 s old. The start has taken 10 s.
    twoGroups.simulator.runFor(Duration.ofSeconds(10));
    assertThat(countSnapshotsAfterLargeEntries(twoGroups)).isEqualTo(2);
    assertThat(countSnapshotsAfterLargeEntries(twoGroups)).isEqualTo(1);
  }

  @Test
  void shouldCatchUpFromARolledBackDisk() {
    cluster.commitValues(300);
    MemoryDisk.Image backup = cluster.disks[1].captureImage();
    cluster.commitValues(300);
    cluster.cutPower(1);
    cluster.disks[1].restoreImage(backup);
    cluster.startNode(1);
    cluster.assertReplicasConverge();
  }

  @Test
  void shouldStayIntactAfterCatchingUpFromALostSnapshot() {
    cluster.commitEntries(1, 130);
    cluster.runUntilStable();
    cluster.cutPower(1);
    var snapshots = new SnapshotStore(cluster.disks[1].getRoot().openSubdirectory("shard-0"));
    assertThat(snapshots.loadSnapshot()).isNotNull();
    snapshots.deleteSnapshot();
    cluster.startNode(1);
    cluster.runUntil(() -> cluster.getStatus(1).raft().trust() == Trust.TRUSTED);

    cluster.cutPower(1);
    cluster.startNode(1);
    assertThat(cluster.getStatus(1).raft().trust()).isEqualTo(Trust.SUSPECT);
    cluster.assertReplicasConverge();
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
    cluster.assertReplicasConverge();
  }

  @Test
  void shouldReportAFollowerWhoseAnswersAreLost() {
    assertThat(cluster.getStatus(0).raft().awaitedIds()).isEmpty();

    cluster.simulator.getNetwork().blockTraffic(2, 0);
    cluster.runUntilStable();

    assertThat(cluster.getStatus(0).raft().awaitedIds()).containsExactly(2);
  }

  @Test
  void shouldReplaceALongReplayWithASnapshot() {
    ListMachine slowFollower = cluster.machines[2];
    slowFollower.suspended = true;

    cluster.commitEntries(1, Replica.MAX_ENTRY_BYTES / ListMachine.RECORD_BYTES);

    cluster.runUntil(() -> cluster.machines[2].values.size() == cluster.committedValues.size());
    cluster.assertReplicasConverge();
    assertThat(slowFollower.values).isEmpty();
  }

  @Test
  void shouldFailAReadOnAnIsolatedLeader() {
    cluster.simulator.getNetwork().isolateHost(0);
    List<Boolean> outcomes = startRead();
    cluster.runUntilStable();
    assertThat(outcomes).containsExactly(false);
  }

  @Test
  void shouldDelayAReadUntilASuspendedEntryIsApplied() {
    ListMachine leader = cluster.machines[0];
    leader.suspended = true;
    cluster.callOnLoop(0, () -> leader.replica.proposeEntry(ListMachine.encodeValue(7)));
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

  /** Its answer would carry the successor's term, with the state of this replica. */
  @Test
  void shouldFailConfirmedReadThatIsAppliedAfterItsTerm() {
    ListMachine leader = cluster.machines[0];
    leader.suspended = true;
    cluster.callOnLoop(0, () -> leader.replica.proposeEntry(ListMachine.encodeValue(7)));
    cluster.runUntilStable();
    List<Boolean> outcomes = startRead();
    cluster.runUntilStable();
    long term = cluster.getStatus(0).raft().term();
    cluster.hosts[0].pauseProcess();
    cluster.runUntil(
        () -> cluster.machines[1].replica.isLeader() || cluster.machines[2].replica.isLeader());
    cluster.hosts[0].resumeProcess();
    cluster.runUntil(() -> leader.replica.getTerm() > term);

    leader.suspended = false;
    cluster.hosts[0].getEventLoop(0).execute(leader.replica::resumeApply);
    cluster.runUntilStable();

    assertThat(outcomes).containsExactly(false);
  }

  private List<Boolean> startRead() {
    List<Boolean> outcomes = new ArrayList<>();
    Replica replica = cluster.machines[0].replica;
    cluster.hosts[0].getEventLoop(0).execute(() -> replica.confirmRead(outcomes::add));
    return outcomes;
  }

  /** Adds four fifths of the bound to each group's log, and counts the groups that then save it. */
  private static long countSnapshotsAfterLargeEntries(ListCluster groups) {
    byte[] payload = new byte[(int) (ListCluster.CONFIG.snapshotLogBytes() * 4 / 5)];
    Map<String, Long> indexByGroupName = new HashMap<>();
    for (ListMachine machine : groups.allMachines) {
      if (machine.replica.isLeader()) {
        indexByGroupName.put(
            "shard-" + machine.replica.getGroupId(),
            groups.callOnLoop(0, () -> machine.replica.proposeEntry(payload)));
      }
    }
    groups.simulator.runFor(Duration.ofSeconds(4));
    return indexByGroupName.keySet().stream()
        .filter(
            name -> {
              var snapshot =
                  new SnapshotStore(groups.disks[0].getRoot().openSubdirectory(name))
                      .loadSnapshot();
              return snapshot != null && snapshot.index() >= indexByGroupName.get(name);
            })
        .count();
  }

  private List<ReplicaStatus> listStartedStatuses(
      List<Integer> nodeIds, Predicate<ReplicaStatus> condition) {
    return nodeIds.stream()
        .filter(nodeId -> cluster.machines[nodeId] != null)
        .map(cluster::getStatus)
        .filter(condition)
        .toList();
  }
}
