package com.rivanne.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.storage.SyncRecord;
import com.rivanne.testkit.disk.MemoryDisk;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineageTest {
  private static final WalConfig CONFIG = new WalConfig(512, 2048);

  private final MemoryDisk disk = new MemoryDisk(1);
  private final SplittableRandom random = new SplittableRandom(1);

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

  /** Each of the original's processes is killed after its first sync, before it records that. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void shouldEndOnADiskWithUnrecordedBatchesAfterACopyHasBeenExtended(int killedProcessCount) {
    byte[] memory = new byte[SyncRecord.BYTES];
    long lineageId = runQueuedProcess(disk, memory, /* isKilled= */ false);
    var copy = new MemoryDisk(2);
    copy.restoreImage(disk.captureImage());
    for (int index = 0; index < killedProcessCount; index++) {
      assertThat(runQueuedProcess(disk, memory, /* isKilled= */ true)).isEqualTo(lineageId);
    }

    long copyLineageId = runQueuedProcess(copy, memory, /* isKilled= */ false);

    assertThat(runQueuedProcess(disk, memory, /* isKilled= */ false)).isNotEqualTo(copyLineageId);
  }

  /** Returns the lineage of a process that submits a hard state before its writer first runs. */
  private long runQueuedProcess(MemoryDisk machine, byte[] memory, boolean isKilled) {
    machine.restartProcess();
    Queue<Runnable> tasks = new ArrayDeque<>();
    try (WriteAheadLog log =
        WriteAheadLog.open(machine.getRoot(), CONFIG, tasks::add, Runnable::run).log()) {
      long lineageId = log.joinLineage(new SyncRecord(ByteBuffer.wrap(memory), random));
      WalAppender appender = log.createAppender(Runnable::run);
      appender.appendHardState(1, new byte[1]);
      appender.submitRecords(() -> {});
      byte[] recordBeforeSync = memory.clone();
      do {
        tasks.remove().run();
      } while (!isKilled && !tasks.isEmpty());
      if (isKilled) {
        System.arraycopy(recordBeforeSync, 0, memory, 0, memory.length);
      }
      return lineageId;
    }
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
