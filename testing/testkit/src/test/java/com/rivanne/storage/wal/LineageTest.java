package com.rivanne.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.testkit.disk.MemoryDisk;
import org.junit.jupiter.api.Test;

class LineageTest {
  private static final WalConfig CONFIG = new WalConfig(512, 2048);

  private final MemoryDisk disk = new MemoryDisk(1);

  @Test
  void shouldContinueAfterItsFirstSegmentIsRecycled() {
    long lineageId = runProcess(disk, 200);

    assertThat(runProcess(disk, 0)).isEqualTo(lineageId);
    assertThat(runProcess(disk, 1)).isEqualTo(lineageId);
  }

  @Test
  void shouldEndAtAReboot() {
    long lineageId = runProcess(disk, 1);

    disk.rebootMachine();

    assertThat(runProcess(disk, 0)).isNotEqualTo(lineageId);
  }

  @Test
  void shouldEndOnACopyThatLacksOneBatch() {
    long lineageId = runProcess(disk, 1);
    MemoryDisk.Image copy = disk.captureImage();
    runProcess(disk, 1);

    disk.restoreImage(copy);

    assertThat(runProcess(disk, 0)).isNotEqualTo(lineageId);
  }

  @Test
  void shouldEndOnACopyThatAnotherMachineHasExtended() {
    long lineageId = runProcess(disk, 1);
    var otherMachine = new MemoryDisk(2);
    otherMachine.restoreImage(disk.captureImage());
    runProcess(disk, 1);
    long otherLineageId = runProcess(otherMachine, 5);

    disk.restoreImage(otherMachine.captureImage());

    assertThat(runProcess(disk, 0)).isNotIn(lineageId, otherLineageId);
  }

  @Test
  void shouldNotReturnToADiskAfterAnotherHasBeenUsed() {
    long lineageId = runProcess(disk, 5);
    MemoryDisk.Image original = disk.captureImage();
    disk.wipeFiles();
    runProcess(disk, 1);

    disk.restoreImage(original);

    assertThat(runProcess(disk, 0)).isNotEqualTo(lineageId);
  }

  /** Returns the lineage of a process that syncs {@code batchCount} batches. */
  private static long runProcess(MemoryDisk machine, int batchCount) {
    machine.restartProcess();
    try (WriteAheadLog log =
        WriteAheadLog.open(machine.getRoot(), CONFIG, Runnable::run, Runnable::run).log()) {
      long lineageId = log.joinLineage(machine.getRoot().openSyncRecord());
      WalAppender appender = log.createAppender(Runnable::run);
      for (int batch = 0; batch < batchCount; batch++) {
        appender.appendHardState(1, new byte[1]);
        appender.submitRecords(() -> {});
      }
      return lineageId;
    }
  }
}
