package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.archive.backup.Backup;
import com.rivanne.archive.backup.BackupWriter;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackupSyncFailureTest {
  private final Scenario scenario = new Scenario(1);
  private final MemoryDisk disk = new MemoryDisk(1);

  @Test
  void shouldCopyExtentAgainThatOnlyThePageCacheHolds() {
    disk.failNextSync();
    assertThatThrownBy(this::writeBackup).hasMessageContaining("cannot sync");

    Backup backup = writeBackup();
    disk.losePower();

    IntStream groupIds =
        IntStream.concat(
            IntStream.range(0, scenario.cluster.getConfig().getShardCount()),
            IntStream.of(ClusterConfig.LEDGER_GROUP_ID));
    groupIds.forEach(
        groupId -> {
          SnapshotStore target = new SnapshotStore(new MemoryDisk(2).getRoot());
          assertThat(backup.restoreGroup(groupId, target).files()).isNotEmpty();
        });
  }

  private Backup writeBackup() {
    var operator = scenario.operator;
    return scenario.awaitResult(
        new BackupWriter(
                operator, disk.getRoot(), operator.getEventLoop(), Duration.ofSeconds(10), 1 << 20)
            .writeBackup());
  }
}
