package com.rivanne.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.storage.StorageException;
import com.rivanne.testkit.disk.MemoryDisk;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A batch extends its segment and its sync fails, so the visible length is not durable. */
class WalSegmentLengthTest {
  private static final WalConfig CONFIG = new WalConfig(512, 2048);
  private static final int GROUP_ID = 1;
  private static final int SMALL_PAYLOAD_BYTES = 40;

  private final MemoryDisk disk = new MemoryDisk(1);
  private RecoveredWal wal;
  private long lastIndex;

  /** Enough entries to recycle every segment, so that the power loss finds each as the tail. */
  static IntStream listEntryCounts() {
    return IntStream.rangeClosed(1, 24);
  }

  @ParameterizedTest
  @MethodSource("listEntryCounts")
  void shouldReportNoDamageAfterARestartAndALaterPowerLoss(int entryCount) {
    extendSegmentWithoutSync();
    openLog();

    commitEntries(entryCount);

    assertIntactAfterPowerLoss();
  }

  private void extendSegmentWithoutSync() {
    openLog();
    commitEntries(3);
    long usedBytes = disk.getUsedBytes();
    disk.failNextSync();
    assertThatThrownBy(() -> commitEntry(CONFIG.segmentBytes()))
        .isInstanceOf(StorageException.class);
    assertThat(disk.getUsedBytes()).isGreaterThan(usedBytes);
    disk.restartProcess();
  }

  private void assertIntactAfterPowerLoss() {
    disk.losePower();
    openLog();
    assertThat(wal.damage()).isNull();
    assertThat(wal.getGroup(GROUP_ID).getEntries().getLast().index()).isEqualTo(lastIndex);
  }

  private void openLog() {
    wal = WriteAheadLog.open(disk.getRoot(), CONFIG, Runnable::run, Runnable::run);
  }

  private void commitEntries(int entryCount) {
    IntStream.range(0, entryCount).forEach(_ -> commitEntry(SMALL_PAYLOAD_BYTES));
  }

  /** Appends an entry and releases all earlier ones. */
  private void commitEntry(int payloadBytes) {
    WalAppender appender = wal.log().createAppender(Runnable::run);
    appender.appendEntry(GROUP_ID, lastIndex + 1, 1, new byte[payloadBytes]);
    appender.releaseEntries(GROUP_ID, lastIndex);
    appender.submitRecords(() -> lastIndex++);
  }
}
