package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.replicationapi.ReplicationServiceId;
import com.rivanne.testkit.SimulatedNetwork;
import com.rivanne.testkit.disk.FileDamage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leadership and moves of a group in which no majority has its reserve of disk space. */
class LowSpaceLeadershipTest {
  private static final int BELOW_RESERVE_BYTES = 9000;
  private static final int EXHAUSTED_RESERVE_BYTES = 2400;

  private final ListCluster cluster = new ListCluster();

  @ParameterizedTest
  @ValueSource(ints = {BELOW_RESERVE_BYTES, EXHAUSTED_RESERVE_BYTES})
  void shouldRemoveTheLeaderFromTheGroup(int freeBytes) {
    cluster.setFreeBytes(freeBytes, 0, 1, 2);

    cluster.placeGroups(List.of(1, 2));
    cluster.runUntilStable();

    assertThat(cluster.getStatus(1).raft().membership().voterIds()).containsExactly(1, 2);
  }

  @Test
  void shouldNotRemoveAVoterThatTheWritableMajorityNeeds() {
    cluster.setFreeBytes(BELOW_RESERVE_BYTES, 2);

    cluster.placeGroups(List.of(0, 2));
    cluster.runUntilStable();

    assertThat(cluster.getStatus(0).raft().membership().voterIds()).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {BELOW_RESERVE_BYTES, Integer.MAX_VALUE})
  void shouldTransferOnceToAFollowerWithHigherConnectivity(int leaderFreeBytes) {
    cluster.setFreeBytes(BELOW_RESERVE_BYTES, 1, 2);
    cluster.setFreeBytes(leaderFreeBytes, 0);
    long term = cluster.getStatus(0).raft().term();

    cluster.machines[2].connectivity = 1;
    cluster.runUntilStable();

    assertThat(cluster.findLeaderIds()).containsExactly(2);
    assertThat(cluster.getStatus(0).raft().term()).isEqualTo(term + 1);
  }

  @Test
  void shouldTransferOnceToTheOnlyVoterWithSpace() {
    cluster.setFreeBytes(BELOW_RESERVE_BYTES, 1, 2);
    long term = cluster.getStatus(0).raft().term();
    cluster.setFreeBytes(BELOW_RESERVE_BYTES, 0);

    cluster.setFreeBytes(Integer.MAX_VALUE, 2);

    assertThat(cluster.findLeaderIds()).containsExactly(2);
    assertThat(cluster.getStatus(0).raft().term()).isEqualTo(term + 1);
  }

  @Test
  void shouldRepairALeaderThatHasNoElectableFollower() {
    cluster.commitValues(100);
    cluster.runUntilStable();
    cluster.nodeReplicas[1].prepareShutdown();
    cluster.nodeReplicas[2].prepareShutdown();
    cluster.setFreeBytes(EXHAUSTED_RESERVE_BYTES, 0);
    ListMachine corruptMachine = cluster.machines[0];
    // The leader resigns for its repair. It must win the next election, whichever timer is first.
    SimulatedNetwork network = cluster.simulator.getNetwork();
    network.partitionHosts(1, 2);
    network.blockService(0, 1, ReplicationServiceId.RAFT_ENTRIES);
    network.blockService(0, 2, ReplicationServiceId.RAFT_ENTRIES);
    cluster.committedValues.add(-1);
    cluster.callOnLoop(0, () -> corruptMachine.replica.proposeEntry(ListMachine.encodeValue(-1)));
    long term = cluster.getStatus(0).raft().term();

    FileDamage.FLIP_BIT.applyTo(cluster.disks[0], "shard-0/files/" + ListMachine.FILE_NAME);
    corruptMachine.replica.reportCorruption(ListMachine.FILE_NAME);
    cluster.runUntil(() -> cluster.getStatus(1).raft().term() > term);
    network.healPartitions();
    cluster.runUntilStable();

    assertThat(cluster.machines[0]).isNotSameAs(corruptMachine);
    cluster.commitValues(1);
  }
}
