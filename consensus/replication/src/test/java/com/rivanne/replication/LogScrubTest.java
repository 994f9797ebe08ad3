package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogScrubTest {
  private final ListCluster cluster = new ListCluster(2);

  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "60,false", "60,true"})
  void shouldRepairTheLogsOfRunningNodesBeforeTheyRestart(int valueCount, boolean unreadable) {
    cluster.commitValues(valueCount);
    for (MemoryDisk disk : cluster.disks) {
      for (var file : disk.captureImage().contentsByPath().tailMap("wal/").entrySet()) {
        if (unreadable && file.getValue()[0] != 0) {
          disk.loseByte(file.getKey(), 9);
        } else {
          disk.flipBit(file.getKey(), 9);
        }
      }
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
