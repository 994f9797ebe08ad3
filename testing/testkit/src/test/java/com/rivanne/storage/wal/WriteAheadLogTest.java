package com.rivanne.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.testkit.disk.SimulatedCrashException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
  private static final WalConfig CONFIG = new WalConfig(512, 2048);
  private static final byte[] PAYLOAD = new byte[40];

  private final MemoryDisk disk = new MemoryDisk(1);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private RecoveredWal wal;
  private WalAppender appender;

  @BeforeEach
  void restartLog() {
    restartWithConfig(CONFIG);
  }

  @Test
  void shouldCommitSubmissionsOfSeveralLoopsInOneWrite() {
    WalAppender otherAppender = wal.log().createAppender(Runnable::run);
    List<Integer> completedGroups = new ArrayList<>();
    long operationCount = disk.getOperationCount();

    appender.appendEntry(1, 1, 1, new byte[2]);
    appender.submitRecords(() -> completedGroups.add(1));
    otherAppender.appendEntry(2, 1, 1, new byte[1]);
    otherAppender.submitRecords(() -> completedGroups.add(2));
    assertThat(completedGroups).isEmpty();
    assertThat(appender.getUnsyncedBytes()).as("header and payload").isEqualTo(5 + 2);
    runTasks();

    assertThat(completedGroups).containsExactly(1, 2);
    assertThat(appender.getUnsyncedBytes()).isZero();
    assertThat(disk.getOperationCount() - operationCount).as("one write and its sync").isEqualTo(2);
  }

  /** 3M requests/s append 36 MB/s, and a disk with syncs of 100 ms must keep up with them. */
  @Test
  void shouldCommitATenthOfASecondOfTheBurstInOneWrite() {
    restartWithConfig(new WalConfig(5 << 20, 10 << 20));
    long operationCount = disk.getOperationCount();

    for (int index = 1; index <= 120; index++) {
      appender.appendEntry(1, index, 1, new byte[30_000]);
      appender.submitRecords(() -> {});
    }
    tasks.remove().run();

    assertThat(appender.getUnsyncedBytes()).isZero();
    assertThat(disk.getOperationCount() - operationCount).as("one write and its sync").isEqualTo(2);
  }

  @Test
  void shouldStoreEachPayloadAsItWasAppendedAlthoughBuffersAreReused() {
    byte[] array = new byte[3];
    List<byte[]> expected = new ArrayList<>();
    for (int index = 1; index <= 20; index++) {
      array[1] = (byte) index;
      appender.appendEntry(1, index, 1, array, 1, 1);
      expected.add(new byte[] {(byte) index});
      appender.submitRecords(() -> {});
      if (index % 4 == 0) {
        runTasks();
      }
    }

    restartLog();

    assertThat(wal.getGroup(1).getEntries())
        .extracting(WalEntry::payload)
        .containsExactlyElementsOf(expected);
  }

  @Test
  void shouldPrewriteTheBudgetOnlyOnceManyGroupsHaveTraffic() {
    restartWithConfig(new WalConfig(4096, 16 * 4096));
    for (int groupId = 1; groupId <= 64; groupId++) {
      appender.appendEntry(groupId, 1, 1, new byte[1]);
    }
    commitRecords();
    assertThat(countStoredBytes()).isLessThanOrEqualTo(4 * 4096);

    commitEntries(1, 2, 3 * 4096 / disk.getRoot().getBlockBytes());

    // The budget, the two spares, and the segment that the last roll took.
    assertThat(countStoredBytes()).isBetween(16 * 4096, 19 * 4096);
    assertThat(wal.log().getPinningGroups()).isEmpty();
  }

  @Test
  void shouldPrewriteTheInitialBytesOnceAndWithoutTraffic() {
    WalConfig config = new WalConfig(512, 16 * 512).withInitialBytes(8 * 512);
    for (int startCount = 1; startCount <= 2; startCount++) {
      restartWithConfig(config);
      runTasks();

      assertThat(countStoredBytes()).isBetween(8 * 512, 11 * 512);
    }
  }

  @Test
  void shouldReplaceTheSuffixFromAnOverwrittenIndex() {
    commitEntries(1, 1, 9);
    appender.appendEntry(1, 3, 2, PAYLOAD);
    commitRecords();

    restartLog();

    assertThat(wal.getGroup(1).getEntries()).extracting(WalEntry::term).containsExactly(1L, 1L, 2L);
  }

  @Test
  void shouldDiscardAllEntriesAtAReset() {
    commitEntries(1, 1, 9);
    appender.appendReset(1, 5);
    commitRecords();

    restartLog();

    assertThat(wal.getGroup(1).getEntries()).isEmpty();
    assertThat(wal.getGroup(1).getResetIndex()).isEqualTo(5);
  }

  @Test
  void shouldRecycleSegmentsAndKeepTheHardStateOfAnIdleGroup() {
    appender.appendHardState(7, new byte[] {42});
    for (int index = 1; index <= 500; index++) {
      appender.releaseEntries(1, index - 1);
      commitEntries(1, index, index);
    }

    restartLog();

    assertThat(disk.getUsedBytes()).isLessThanOrEqualTo(5L * CONFIG.segmentBytes());
    assertThat(wal.getGroup(7).getHardState()).containsExactly(42);
  }

  @Test
  void shouldNameTheGroupsThatPinSegmentsBeyondTheBudget() {
    commitEntries(2, 1, 1);
    commitEntries(1, 1, 5);
    assertThat(wal.log().getPinningGroups()).isEmpty();

    commitEntries(1, 6, 40);
    assertThat(wal.log().getPinningGroups()).containsExactly(2, 1);

    appender.releaseEntries(1, 40);
    commitRecords();
    assertThat(wal.log().getPinningGroups()).containsExactly(2);

    long peakBytes = disk.getUsedBytes();
    appender.releaseEntries(2, 1);
    commitRecords();
    assertThat(wal.log().getPinningGroups()).isEmpty();
    assertThat(disk.getUsedBytes()).isLessThan(peakBytes);
  }

  @Test
  void shouldNotRecoverReleasedEntriesOfPinnedSegments() {
    commitEntries(2, 1, 1);
    commitEntries(1, 1, 100);
    appender.releaseEntries(1, 99);
    commitRecords();

    restartLog();

    assertThat(wal.getGroup(1).getEntries()).extracting(WalEntry::index).containsExactly(99L, 100L);
    assertThat(wal.getGroup(2).getEntries()).hasSize(1);
  }

  @Test
  void shouldNotLetReplacedEntriesPinSegments() {
    commitEntries(1, 1, 40);
    appender.appendEntry(1, 2, 2, PAYLOAD);
    appender.releaseEntries(1, 2);
    commitRecords();

    assertThat(wal.log().getPinningGroups()).isEmpty();
  }

  @Test
  void shouldKeepEntriesWhenTheSegmentSizeChanges() {
    commitEntries(1, 1, 10);
    restartWithConfig(new WalConfig(4096, 8192));
    commitEntries(1, 11, 50);

    restartLog();

    assertThat(wal.getGroup(1).getEntries()).hasSize(50);
  }

  @Test
  void shouldCompleteNothingAfterAFailedSync() {
    List<String> completions = new ArrayList<>();
    disk.failNextSync();
    appender.appendEntry(1, 1, 1, new byte[1]);
    appender.submitRecords(() -> completions.add("first"));
    assertThatThrownBy(this::runTasks).isInstanceOf(StorageException.class);

    appender.appendEntry(1, 2, 1, new byte[1]);
    appender.submitRecords(() -> completions.add("second"));
    runTasks();

    assertThat(completions).isEmpty();
  }

  @Test
  void shouldNotContinueAfterABatchWhoseSyncFailed() {
    commitEntries(1, 1, 1);
    disk.failNextSync();
    assertThatThrownBy(() -> commitEntries(1, 2, 2)).isInstanceOf(StorageException.class);

    disk.restartProcess();
    wal = WriteAheadLog.open(disk.getRoot(), CONFIG, tasks::add, tasks::add);

    assertThat(wal.getGroup(1).getEntries()).hasSize(1);
  }

  /** Recovery evicts cached pages, but that is only advice to the kernel. */
  @Test
  void shouldNotReadABatchWhoseSyncFailedFromPagesThatStayCached() {
    commitEntries(1, 1, 1);
    disk.failNextSync();
    assertThatThrownBy(() -> commitEntries(1, 2, 2)).isInstanceOf(StorageException.class);

    disk.restoreImage(disk.captureImage());
    openLog(CONFIG);

    assertThat(wal.getGroup(1).getEntries()).hasSize(1);
  }

  /** A failed sync is how this disk gets clean cached pages that differ from the device. */
  @Test
  void shouldRecoverFromTheDeviceIfThePageCacheHoldsAnEarlierStateOfTheLastBlocks() {
    commitEntries(1, 1, 1);
    MemoryDisk.Image cached = disk.captureImage();
    commitEntries(1, 2, 2);
    cached
        .contentsByPath()
        .forEach(
            (path, contents) -> {
              try (StorageFile file = disk.getRoot().openFile(path)) {
                file.write(0, contents, 0, contents.length);
                disk.failNextSync();
                assertThatThrownBy(file::sync).isInstanceOf(StorageException.class);
              }
            });

    disk.restartProcess();
    openLog(CONFIG);

    assertThat(wal.getGroup(1).getEntries()).hasSize(2);
  }

  @Test
  void shouldLeaveNoGapAfterASyncFailedDuringRecovery() {
    disk.wipeFiles();
    restartWithConfig(new WalConfig(4096, 8192));
    commitEntries(1, 1, 1);
    MemoryDisk.Image durable = disk.captureImage();
    commitEntries(1, 2, 2);
    String path = disk.listPaths().getFirst();
    byte[] cached = disk.captureImage().contentsByPath().get(path);
    // The process is killed between the write of entry 2 and its sync.
    disk.restoreImage(durable);
    disk.getRoot().openFile(path).write(0, cached, 0, cached.length);
    disk.restartProcess();

    disk.failNextSync();
    assertThatThrownBy(() -> openLog(CONFIG)).hasMessageContaining(path);
    disk.restartProcess();
    openLog(CONFIG);
    commitEntries(1, 3, 3);
    restartLog();

    assertThat(wal.damage()).isNull();
    assertThat(wal.getGroup(1).getEntries())
        .extracting(WalEntry::index)
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void shouldReportEveryBitFlipThatLosesMoreThanTheLastBatch() {
    commitEntries(1, 1, 12);
    MemoryDisk.Image image = disk.captureImage();
    int reportedCount = 0;
    int lastBatchLossCount = 0;

    for (var file : image.contentsByPath().entrySet()) {
      for (int position = 0; position < file.getValue().length; position++) {
        disk.restoreImage(image);
        disk.flipBit(file.getKey(), position);
        restartLog();
        List<WalEntry> entries = wal.getGroup(1).getEntries();
        if (wal.damage() != null) {
          assertThat(wal.groups()).isEmpty();
          reportedCount++;
        } else {
          assertThat(entries).hasSizeBetween(11, 12);
          assertThat(entries).extracting(WalEntry::payload).containsOnly(PAYLOAD);
          lastBatchLossCount += 12 - entries.size();
        }
      }
    }

    assertThat(reportedCount).isPositive().isEqualTo(11 * lastBatchLossCount);
  }

  @Test
  void shouldReportEveryMissingOrTruncatedSegmentThatHeldEntries() {
    commitEntries(1, 1, 12);
    MemoryDisk.Image image = disk.captureImage();

    for (String path : image.contentsByPath().keySet()) {
      disk.restoreImage(image);
      disk.getRoot().deleteFile(path);
      assertIntactOrDamagedAfterRestart(12);
      for (int length = 0; length < CONFIG.segmentBytes(); length += 32) {
        disk.restoreImage(image);
        try (StorageFile file = disk.getRoot().openFile(path)) {
          file.truncate(length);
          file.sync();
        }
        assertIntactOrDamagedAfterRestart(12);
      }
    }
  }

  @Test
  void shouldStayEmptyAndUsableAfterACrashWhileQuarantiningADamagedLog() {
    appender.appendHardState(1, new byte[] {1});
    commitEntries(1, 1, 12);
    disk.flipBit(disk.listPaths().get(1), 0);
    MemoryDisk.Image image = disk.captureImage();

    for (int operationCount = 0; operationCount < 10; operationCount++) {
      disk.restoreImage(image);
      disk.crashAfterOperations(operationCount);
      assertThatThrownBy(() -> WriteAheadLog.open(disk.getRoot(), CONFIG, tasks::add, tasks::add))
          .isInstanceOf(SimulatedCrashException.class);
      restartLog();
      assertThat(wal.groups()).isEmpty();

      commitEntries(1, 20, 21);
      restartLog();
      assertThat(wal.getGroup(1).getEntries())
          .extracting(WalEntry::index)
          .containsExactly(20L, 21L);
    }
  }

  @Test
  void shouldSetAnUnreadableLogAsideWithoutOverwritingAnEarlierOne() {
    commitEntries(1, 1, 12);
    String path = disk.listPaths().getFirst();
    disk.getRoot().createFile(path + ".damaged").close();
    disk.getRoot().sync();
    disk.loseByte(path, 0);

    restartLog();

    assertThat(wal.damage()).contains(path, "cannot read");
    assertThat(disk.listPaths()).contains(path + ".damaged", path + ".2.damaged");
  }

  @Test
  void shouldReportAReadErrorOnlyWhereItCanHideABatch() {
    disk.wipeFiles();
    restartWithConfig(new WalConfig(4096, 16_384));
    commitEntries(1, 1, 1);
    MemoryDisk.Image image = disk.captureImage();
    String path = disk.listPaths().getFirst();
    // The only batch fills two blocks, and the next one would start in the third.
    int nextBatchPosition = 2 * MemoryDisk.BLOCK_BYTES;

    disk.loseByte(path, nextBatchPosition);
    restartLog();

    assertThat(wal.damage()).contains("at position " + nextBatchPosition);

    disk.restoreImage(image);
    disk.loseByte(path, nextBatchPosition + MemoryDisk.BLOCK_BYTES);
    restartLog();

    assertThat(wal.damage()).isNull();
    assertThat(wal.getGroup(1).getEntries()).hasSize(1);
  }

  @Test
  void shouldNeverReportAReadErrorThatAnEarlierStartHasTolerated() {
    commitEntries(1, 1, 6);
    MemoryDisk.Image image = disk.captureImage();
    int toleratedCount = 0;

    for (var file : image.contentsByPath().entrySet()) {
      for (int position = 7; position < file.getValue().length; position += 8) {
        disk.restoreImage(image);
        disk.loseByte(file.getKey(), position);
        restartLog();
        if (wal.damage() != null) {
          continue;
        }
        toleratedCount++;
        // Batches of different sizes make the log end at every block of the recycled segments.
        for (int index = 7; index <= 40; index++) {
          appender.releaseEntries(1, index - 1);
          appender.appendEntry(1, index, 1, new byte[index % 3 == 0 ? PAYLOAD.length : 1]);
          commitRecords();
          restartLog();
          assertThat(wal.damage()).isNull();
        }
      }
    }

    assertThat(toleratedCount).isPositive();
  }

  @Test
  void shouldKeepEveryRecordAfterScrubbingAnyDamagedByte() {
    appender.appendHardState(2, new byte[] {42});
    commitEntries(1, 1, 12);
    MemoryDisk.Image image = disk.captureImage();
    for (var file : image.contentsByPath().entrySet()) {
      for (int position = 0; position < file.getValue().length; position += 3) {
        disk.restoreImage(image);
        restartLog();
        if (position % 2 == 0) {
          disk.flipBit(file.getKey(), position);
        } else {
          disk.loseByte(file.getKey(), position);
        }

        scrubLog();
        if (wal.log().getGroupsToRewrite().contains(1)) {
          for (int index = 1; index <= 12; index++) {
            appender.appendEntry(1, index, 1, PAYLOAD);
          }
          appender.releaseEntries(1, 0);
          commitRecords();
        }
        assertThat(wal.log().getGroupsToRewrite()).isEmpty();
        restartLog();

        assertThat(wal.damage()).as("%s at %d", file.getKey(), position).isNull();
        assertThat(wal.getGroup(1).getEntries()).hasSize(12);
        assertThat(wal.getGroup(2).getHardState()).containsExactly(42);
      }
    }
  }

  @Test
  void shouldWriteNothingForScrubbingAnIntactLogThatRecyclesItsSegments() {
    for (int index = 1; index <= 200; index++) {
      appender.releaseEntries(1, Math.max(0, index - 9));
      commitEntries(1, index, index);
      wal.log().scrubNextBatches(index % 3 * 100 + 1);
      assertThat(tasks).isEmpty();
    }
  }

  @Test
  void shouldReportDamagedFirstBatchesAtAStartExactlyIfOneIsStillLive() {
    commitEntries(1, 1, 12);
    MemoryDisk.Image image = disk.captureImage();
    for (int releasedIndex : List.of(0, 6, 11, 20)) {
      disk.restoreImage(image);
      restartLog();
      disk.listPaths().forEach(path -> disk.flipBit(path, 0));
      commitEntries(1, 13, 24);
      appender.releaseEntries(1, releasedIndex);
      commitRecords();

      restartLog();

      assertThat(wal.damage() == null).isEqualTo(releasedIndex == 20);
      assertThat(wal.getGroup(1).getEntries()).hasSize(releasedIndex == 20 ? 5 : 0);
    }
  }

  /** A pre-write that waited would take the space that is freed next. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 10_000, 12_000})
  void shouldPrewriteNoSpareThatWouldUseUpTheFreeSpace(int freeBytes) {
    disk.listPaths().forEach(disk.getRoot()::deleteFile);
    disk.setCapacityBytes(2048 + freeBytes);
    disk.setSpaceRetryDelay(() -> fail("a write waits for space"));

    openLog(new WalConfig(8192, 32_768));

    assertThat(disk.getRoot().getUsableBytes()).isEqualTo(freeBytes);
    disk.setCapacityBytes(Long.MAX_VALUE);
    commitEntries(1, 1, 60);
    assertThat(countStoredBytes()).as("bytes with two spares").isGreaterThan(2 * 8192);
    restartLog();
    assertThat(wal.getGroup(1).getEntries()).hasSize(60);
  }

  private void scrubLog() {
    boolean isPassComplete = false;
    while (!isPassComplete) {
      isPassComplete = wal.log().scrubNextBatches(100);
    }
    runTasks();
  }

  private void assertIntactOrDamagedAfterRestart(int entryCount) {
    disk.getRoot().sync();
    restartLog();
    assertThat(wal.getGroup(1).getEntries()).hasSize(wal.damage() == null ? entryCount : 0);
  }

  private void restartWithConfig(WalConfig config) {
    tasks.clear();
    disk.losePower();
    openLog(config);
  }

  private void openLog(WalConfig config) {
    wal = WriteAheadLog.open(disk.getRoot(), config, tasks::add, tasks::add);
    appender = wal.log().createAppender(Runnable::run);
    runTasks();
  }

  private void commitEntries(int groupId, long firstIndex, long lastIndex) {
    for (long index = firstIndex; index <= lastIndex; index++) {
      appender.appendEntry(groupId, index, 1, PAYLOAD);
      commitRecords();
    }
  }

  private int countStoredBytes() {
    return disk.captureImage().contentsByPath().values().stream()
        .mapToInt(contents -> contents.length)
        .sum();
  }

  private void commitRecords() {
    appender.submitRecords(() -> {});
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
