package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.raft.RaftRole;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeadershipTransferTest {
  private final ListCluster cluster = new ListCluster();

  @Test
  void shouldFinishTheElectionOfATargetThatBecomesUnfitToLead() {
    cluster.commitValues(10);
    cluster.nodeReplicas[0].requestLeader(0, 1);
    cluster.runUntil(() -> cluster.getStatus(1).raft().role() == RaftRole.CANDIDATE);
    long term = cluster.getStatus(1).raft().term();

    // The candidate's next health check precedes the votes.
    List<Integer> voterIds = List.of(0, 2);
    voterIds.forEach(nodeId -> cluster.hosts[nodeId].pauseProcess());
    cluster.nodeReplicas[1].prepareShutdown();
    cluster.simulator.runFor(Duration.ofMillis(60));
    voterIds.forEach(nodeId -> cluster.hosts[nodeId].resumeProcess());

    cluster.runUntil(
        () -> cluster.findLeaderIds().contains(1) || cluster.getStatus(1).raft().term() > term);
    assertThat(cluster.getStatus(1).raft().term()).isEqualTo(term);
    cluster.runUntilStable();
    assertThat(cluster.findLeaderIds()).containsExactly(0);
  }
}
