package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.archive.DayCommands;
import com.rivanne.archive.backup.Backup;
import com.rivanne.archive.backup.BackupWriter;
import com.rivanne.cluster.Role;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shard 0 is moving to three added nodes, which receive nothing from its voters. */
class BackupDuringMoveTest {
  private final Scenario scenario = new Scenario(1);

  @BeforeEach
  void startMove() {
    SimulatedCluster cluster = scenario.cluster;
    List<SimulatedNode> voters = scenario.getMembers(0);
    int previousNodeCount = cluster.getNodes(Role.MATCHING).size();
    voters.forEach(_ -> cluster.addMatchingNode(1));
    List<SimulatedNode> targets =
        cluster.getNodes(Role.MATCHING).stream().skip(previousNodeCount).toList();
    scenario.partitionNodes(voters, targets);
    cluster.placeShard(0, targets.stream().map(SimulatedNode::getId).toList());
    cluster.getNodes().forEach(node -> node.updateConfig(cluster.getConfig()));
    scenario.runFor(Duration.ofSeconds(2));
  }

  @Test
  void shouldCopyAVoterThatIsLeaving() {
    var operator = scenario.operator;
    long settledEpoch = scenario.cluster.getSettledEpoch();

    Backup backup =
        scenario.awaitResult(
            new BackupWriter(
                    operator,
                    new MemoryDisk(1).getRoot(),
                    operator.getEventLoop(),
                    Duration.ofSeconds(5),
                    1 << 20)
                .writeBackup());

    assertThat(scenario.collectStatus().getMovingShards()).containsExactly(0);
    assertThat(backup.settledEpoch()).isGreaterThan(settledEpoch);
    assertThat(backup.restoreGroup(0, new SnapshotStore(new MemoryDisk(2).getRoot())).files())
        .isNotEmpty();
  }

  @Test
  void shouldArchiveADay() {
    scenario.awaitResult(
        new DayCommands(new ClusterHistory(scenario.operator, Duration.ofSeconds(5)))
            .closeDay(1, 0));
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(scenario.archiveNextDay().findings()).isEmpty();
    assertThat(scenario.collectStatus().getMovingShards()).containsExactly(0);
  }
}
