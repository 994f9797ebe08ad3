package com.rivanne.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.raft.HardState;
import com.rivanne.raft.StoredState;
import com.rivanne.storage.wal.RecoveredWal;
import com.rivanne.storage.wal.WalAppender;
import com.rivanne.storage.wal.WalConfig;
import com.rivanne.storage.wal.WriteAheadLog;
import com.rivanne.testkit.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class WalCodecTest {
  private static final int GROUP_ID = 0;

  private final MemoryDisk disk = new MemoryDisk(1);

  @Test
  void shouldNotReplaceALostSnapshotWithReleasedEntries() {
    try (WriteAheadLog log = openLog().log()) {
      WalAppender appender = log.createAppender(Runnable::run);
      appender.appendHardState(
          GROUP_ID, WalCodec.encodeHardState(HardState.forNewGroup(List.of(0))));
      appender.appendEntry(GROUP_ID, 1, 1, new byte[1]);
      appender.appendEntry(GROUP_ID, 2, 1, new byte[1]);
      appender.appendSnapshotIndex(GROUP_ID, 1);
      appender.releaseEntries(GROUP_ID, 1);
      appender.submitRecords(() -> {});
    }
    RecoveredWal wal = openLog();
    wal.log().close();
    assertThat(wal.getGroup(GROUP_ID).getEntries()).hasSize(2);

    StoredState state = WalCodec.decodeState(wal, GROUP_ID, null, List.of(0));

    assertThat(state.hardState().damaged()).isTrue();
    assertThat(state.entries()).isEmpty();
  }

  @Test
  void shouldKeepIndexesOfBothVersionsWhenSegmentsAreRecycled() {
    int lastGroupId = 1024;
    try (WriteAheadLog log = openLog().log()) {
      WalAppender appender = log.createAppender(Runnable::run);
      // The records of version 1: both indexes of the first and of the last group.
      appender.appendHardState(-1, new byte[] {11});
      appender.appendHardState(-1025, new byte[] {12});
      appender.appendHardState(-1026, new byte[] {13});
      appender.appendHardState(-2050, new byte[] {14});
      appender.submitRecords(() -> {});
    }
    try (WriteAheadLog log = openLog().log()) {
      WalAppender appender = log.createAppender(Runnable::run);
      appender.appendCommitIndex(GROUP_ID, 15);
      for (int index = 1; index <= 20; index++) {
        appender.appendEntry(1, index, 1, new byte[20 << 10]);
        appender.releaseEntries(1, index);
        appender.submitRecords(() -> {});
      }
    }
    RecoveredWal wal = openLog();
    wal.log().close();

    assertThat(wal.getGroup(1).getEntries()).hasSizeLessThan(20);
    assertThat(wal.groups()).containsOnlyKeys(GROUP_ID, 1, lastGroupId);
    assertThat(wal.getGroup(GROUP_ID).getSnapshotIndex()).isEqualTo(11);
    assertThat(wal.getGroup(GROUP_ID).getCommitIndex()).isEqualTo(15);
    assertThat(wal.getGroup(lastGroupId).getSnapshotIndex()).isEqualTo(12);
    assertThat(wal.getGroup(lastGroupId).getCommitIndex()).isEqualTo(14);
  }

  private RecoveredWal openLog() {
    var config = new WalConfig(64 << 10, 1 << 20);
    return WriteAheadLog.open(disk.getRoot(), config, Runnable::run, Runnable::run);
  }
}
