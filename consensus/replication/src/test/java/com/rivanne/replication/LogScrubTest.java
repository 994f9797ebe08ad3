package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LogScrubTest {
  private final ListCluster cluster = new ListCluster(2);

  @Test
  void shouldRepairTheLogsOfRunningNodesBeforeTheyRestart() {
    cluster.commitValues(60);
    for (MemoryDisk disk : cluster.disks) {
      disk.listPaths().stream()
          .filter(path -> path.endsWith(".wal"))
          .forEach(path -> disk.flipBit(path, 0));
    }
    cluster.simulator.runFor(Duration.ofSeconds(30));

    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.cutPower(nodeId);
    }
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.startNode(nodeId);
      assertThat(cluster.disks[nodeId].listPaths()).noneMatch(path -> path.endsWith(".damaged"));
    }
    cluster.assertReplicasConverge();
  }
}
