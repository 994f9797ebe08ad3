package com.rivanne.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.Checksums;
import com.rivanne.storage.StorageFile;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.testkit.disk.SimulatedCrashException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Payloads that imitate batches, in current logs and in those of format version 2. */
class WalPayloadTest {
  private static final int BLOCK_BYTES = MemoryDisk.BLOCK_BYTES;
  private static final WalConfig CONFIG = new WalConfig(2048, 8192);
  private static final Segment LEGACY_SEGMENT = new Segment(1, CONFIG.segmentBytes());
  private static final Segment LEGACY_SPARE = new Segment(2, CONFIG.segmentBytes());

  private final MemoryDisk disk = new MemoryDisk(1);

  @ParameterizedTest
  @CsvSource({"2", "3", "99"})
  void shouldIgnoreHeadersInPayloadsOfRecycledSegments(int version) {
    appendWithRestarts(1, encodeBatch(version, 1L << 62, LEGACY_SEGMENT));
  }

  @Test
  void shouldIgnoreBatchesInThePayloadOfATornWrite() {
    appendEntry(openLog(), 1, new byte[1]);
    MemoryDisk.Image image = disk.captureImage();
    Segment segment = new SegmentFiles(disk.getRoot()).listSegments().getFirst();
    for (int trial = 0; trial < 20 * BLOCK_BYTES; trial++) {
      disk.restoreImage(image);
      RecoveredWal wal = openLog();
      byte[] payload = shiftBytes(encodeBatch(2 + trial / BLOCK_BYTES % 2, 3, segment), trial);
      disk.crashAfterOperations(1);
      assertThatThrownBy(() -> appendEntry(wal, 2, payload))
          .isInstanceOf(SimulatedCrashException.class);

      appendEntry(openIntactLog(), 2, new byte[1]);

      assertThat(listIndexes(openIntactLog())).containsExactly(1L, 2L);
    }
  }

  @ParameterizedTest
  @CsvSource({"2,4611686018427387904,1", "2,4611686018427387904,2", "2,99,1", "3,5,1", "99,5,2"})
  void shouldOpenAndContinueALegacyLogWithStaleHeaders(int version, long sequence, int nextNumber) {
    writeLegacyLog(encodeBatch(version, sequence, LEGACY_SEGMENT), nextNumber);

    assertThat(listIndexes(openIntactLog())).containsExactly(1L, 2L, 3L);
    appendWithRestarts(4, new byte[100]);

    assertThat(disk.listPaths()).doesNotContain("00000001.wal", "00000002.wal");
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void shouldKeepALegacyLogAfterACrashAtAnyOperationOfItsUpgrade(int nextNumber) {
    for (int operationCount = 0; operationCount < 60; operationCount++) {
      disk.wipeFiles();
      writeLegacyLog(new byte[BLOCK_BYTES], nextNumber);
      disk.crashAfterOperations(operationCount);
      try {
        appendEntry(openLog(), 4, new byte[200]);
      } catch (SimulatedCrashException _) {
        appendEntry(openIntactLog(), 4, new byte[200]);
      }

      assertThat(listIndexes(openIntactLog())).containsExactly(1L, 2L, 3L, 4L);
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void shouldReportCorruptionOfALegacyLog(int blockIndex) {
    writeLegacyLog(new byte[BLOCK_BYTES], 1);
    disk.flipBit("00000001.wal", blockIndex * BLOCK_BYTES);

    assertThat(openLog().damage()).contains("is unreadable, but batch");
  }

  @Test
  void shouldReportTheLossOfTheSegmentThatContinuesALegacyLog() {
    writeLegacyLog(new byte[BLOCK_BYTES], 1);
    appendEntry(openLog(), 4, new byte[1]);
    disk.listPaths().stream().skip(1).forEach(disk.getRoot()::deleteFile);

    assertThat(openLog().damage()).isNotNull();
  }

  private void appendWithRestarts(int firstIndex, byte[] content) {
    for (int index = firstIndex; index < 3 * BLOCK_BYTES; index++) {
      WalAppender appender = openIntactLog().log().createAppender(Runnable::run);
      appender.appendEntry(1, index, 1, shiftBytes(content, index));
      appender.releaseEntries(1, index - 1);
      appender.submitRecords(() -> {});

      assertThat(openIntactLog().getGroup(1).getEntries().getLast().payload())
          .isEqualTo(shiftBytes(content, index));
    }
  }

  /** Writes entries 1 to 3, and fills all other blocks of two segments with {@code staleBlock}. */
  private void writeLegacyLog(byte[] staleBlock, int nextNumber) {
    for (Segment segment : List.of(LEGACY_SEGMENT, LEGACY_SPARE)) {
      try (StorageFile file = disk.getRoot().createFile(SegmentFiles.getFileName(segment))) {
        for (long sequence = 1; sequence <= segment.length() / BLOCK_BYTES; sequence++) {
          var next = new Segment(sequence == 3 ? nextNumber : 1, segment.length());
          boolean isLive = segment.equals(LEGACY_SEGMENT) && sequence <= 3;
          byte[] block = isLive ? encodeBatch(2, sequence, next) : staleBlock;
          if (sequence == 1 && !isLive) {
            block = new byte[BLOCK_BYTES]; // No payload was ever at position 0.
          }
          file.write((sequence - 1) * BLOCK_BYTES, block, 0, BLOCK_BYTES);
        }
        file.sync();
      }
    }
    disk.getRoot().sync();
  }

  /** Returns a batch of one block, whose only entry has the index {@code sequence}. */
  private static byte[] encodeBatch(int version, long sequence, Segment next) {
    ByteWriter body = new ByteWriter();
    new WalRecord(WalRecord.Type.ENTRY, 1, sequence, 1, new byte[1]).writeTo(body);
    ByteWriter batch = new ByteWriter();
    batch.writeBytes(new byte[] {'R', 'V', 'W', 'L'});
    batch.writeInt(version);
    batch.writeLong(sequence);
    batch.writeLong(1);
    batch.writeInt(next.number());
    batch.writeLong(next.length());
    batch.writeInt(body.getLength());
    batch.writeInt(Checksums.computeChecksum(body.getArray(), 0, body.getLength()));
    Checksums.appendChecksum(batch);
    batch.writeBytes(body);
    return Arrays.copyOf(batch.toByteArray(), BLOCK_BYTES);
  }

  private static byte[] shiftBytes(byte[] content, int offset) {
    byte[] shifted = new byte[offset % BLOCK_BYTES + content.length];
    System.arraycopy(content, 0, shifted, offset % BLOCK_BYTES, content.length);
    return shifted;
  }

  private static void appendEntry(RecoveredWal wal, long index, byte[] payload) {
    WalAppender appender = wal.log().createAppender(Runnable::run);
    appender.appendEntry(1, index, 1, payload);
    appender.submitRecords(() -> {});
  }

  private static List<Long> listIndexes(RecoveredWal wal) {
    return wal.getGroup(1).getEntries().stream().map(WalEntry::index).toList();
  }

  private RecoveredWal openIntactLog() {
    disk.losePower();
    RecoveredWal wal = openLog();
    assertThat(wal.damage()).isNull();
    return wal;
  }

  private RecoveredWal openLog() {
    return WriteAheadLog.open(disk.getRoot(), CONFIG, Runnable::run, Runnable::run);
  }
}
