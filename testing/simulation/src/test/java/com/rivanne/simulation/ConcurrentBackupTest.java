package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.archive.backup.Backup;
import com.rivanne.archive.backup.BackupWriter;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConcurrentBackupTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final Scenario scenario = new Scenario(1);

  @Test
  void shouldCompleteSimultaneousBackupsWithoutATimeout() {
    long startNs = scenario.operator.getEventLoop().getTimeNs();

    scenario.awaitResult(
        AsyncLoop.collectAll(List.of(startBackup(), startBackup(), startBackup())));

    assertThat(Duration.ofNanos(scenario.operator.getEventLoop().getTimeNs() - startNs))
        .isLessThan(TIMEOUT);
  }

  private CompletableFuture<Backup> startBackup() {
    var operator = scenario.operator;
    return new BackupWriter(
            operator, new MemoryDisk(1).getRoot(), operator.getEventLoop(), TIMEOUT, 1 << 20)
        .writeBackup();
  }
}
