package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.raft.Membership;
import com.rivanne.testkit.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 deletes its replica, while the voters 0 and 1 still store it as a learner. */
class DeletedLearnerTest {
  private final ListCluster cluster = new ListCluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldElectALeaderAfterTheVotersLostTheRemovalOfALearner(boolean restartsLearner) {
    cluster.commitValues(20);
    cluster.placeGroups(List.of(0, 1));
    cluster.runUntil(() -> getMembership(1).learnerIds().contains(2));
    MemoryDisk.Image backup = cluster.disks[0].captureImage();
    cluster.runUntil(() -> !getMembership(0).isMember(2));
    assertThat(getMembership(1).learnerIds()).containsExactly(2);
    cluster.cutPower(1);
    cluster.runUntilStable();
    assertThat(cluster.replicaHosts[2].getStatuses()).isEmpty();
    if (restartsLearner) {
      cluster.cutPower(2);
      cluster.startNode(2);
      cluster.runUntilStable();
    }

    cluster.cutPower(0);
    cluster.disks[0].restoreImage(backup);
    cluster.startNode(0);
    cluster.startNode(1);

    cluster.commitValues(1);
    cluster.runUntilStable();
    for (int nodeId : List.of(0, 1)) {
      assertThat(cluster.machines[nodeId].values).isEqualTo(cluster.committedValues);
      assertThat(getMembership(nodeId).hasReachedTarget()).isTrue();
    }
    assertThat(cluster.replicaHosts[2].getStatuses()).isEmpty();
  }

  private Membership getMembership(int nodeId) {
    return cluster.getStatus(nodeId).raft().membership();
  }
}
