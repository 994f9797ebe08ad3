package com.rivanne.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rivanne.matching.ShardEntries;
import com.rivanne.protocol.Side;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.storage.wal.RecoveredWal;
import com.rivanne.storage.wal.WalAppender;
import com.rivanne.storage.wal.WalConfig;
import com.rivanne.storage.wal.WalEntry;
import com.rivanne.storage.wal.WriteAheadLog;
import com.rivanne.testkit.disk.MemoryDisk;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Damages valid files, since random bytes never pass the first checksum. Each frame of the input is
 * a file index, a 16-bit position, and the bytes to write there; without bytes, it truncates.
 */
class DataFileFuzzTest {
  private static final WalConfig WAL_CONFIG = new WalConfig(512, 1 << 20);
  private static final int WAL_ENTRY_COUNT = 20;
  private static final byte[] REQUESTS =
      ShardEntries.encodeRequests(
          SampleOrders.encodeRecords(
              IntStream.rangeClosed(1, 150)
                  .mapToObj(
                      id ->
                          SampleOrders.createOrder(Integer.toString(id))
                              .setSide(Side.fromCode(id % 2)))
                  .toList()),
          0,
          false);

  private static MemoryDisk.Image walImage;
  private static MemoryDisk.Image shardImage;
  private static List<String> expectedResults;

  @BeforeAll
  static void writeValidFiles() {
    MemoryDisk walDisk = new MemoryDisk(1);
    WalAppender appender = openWal(walDisk.getRoot()).log().createAppender(Runnable::run);
    for (int index = 1; index <= WAL_ENTRY_COUNT; index++) {
      appender.appendEntry(0, index, 1, createPayload(index));
      appender.submitRecords(() -> {});
    }
    walImage = walDisk.captureImage();

    MemoryDisk shardDisk = new MemoryDisk(1);
    SnapshotStore store = new SnapshotStore(shardDisk.getRoot());
    FuzzedShard shard = new FuzzedShard(store);
    expectedResults = shard.applyEntry(REQUESTS);
    shard.saveSnapshot(store);
    shardImage = shardDisk.captureImage();
  }

  static Stream<Object> createDamage() {
    return Seeds.addMutations(
        new byte[] {0},
        new byte[] {0, 20, 0, 1},
        new byte[] {1, 70, 0},
        new byte[] {2, 0, 0, 1, 2, 3});
  }

  @MethodSource("createDamage")
  @FuzzTest
  void shouldRecoverOnlyPrefixOfWrittenWalEntries(byte[] input) {
    List<WalEntry> entries = openWal(damageFiles(walImage, input)).getGroup(0).getEntries();
    for (int index = 1; index <= entries.size(); index++) {
      assertThat(entries.get(index - 1).index()).isEqualTo(index);
      assertThat(entries.get(index - 1).payload()).isEqualTo(createPayload(index));
    }
  }

  /** Covers the snapshot, the blocks of the event log and their index, and the index of IDs. */
  @MethodSource("createDamage")
  @FuzzTest
  void shouldRepeatResultsOrReportCorruption(byte[] input) {
    try {
      FuzzedShard shard = new FuzzedShard(new SnapshotStore(damageFiles(shardImage, input)));
      assertThat(shard.applyEntry(REQUESTS)).isEqualTo(expectedResults);
    } catch (CorruptDataException _) {
      // A node then fetches the file from another replica.
    }
  }

  static Directory damageFiles(MemoryDisk.Image image, byte[] input) {
    SortedMap<String, byte[]> files = new TreeMap<>(image.contentsByPath());
    List<String> paths = List.copyOf(files.keySet());
    FrameList.decodeFrames(
        input,
        damage -> {
          String path = paths.get(damage.readByte() % paths.size());
          byte[] original = files.get(path);
          int position = damage.readShort() % (original.length + 1);
          int byteCount = damage.getRemaining();
          byte[] damaged =
              Arrays.copyOf(
                  original,
                  byteCount == 0 ? position : Math.max(original.length, position + byteCount));
          damage.readBytes(damaged, position, byteCount);
          files.put(path, damaged);
        });
    MemoryDisk disk = new MemoryDisk(1);
    disk.restoreImage(new MemoryDisk.Image(files));
    return disk.getRoot();
  }

  private static RecoveredWal openWal(Directory directory) {
    return WriteAheadLog.open(directory, WAL_CONFIG, Runnable::run, Runnable::run);
  }

  private static byte[] createPayload(int index) {
    return "payload".repeat(index).getBytes(StandardCharsets.UTF_8);
  }
}
