package com.rivanne.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteReader;
import com.rivanne.testkit.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BlockLogTest {
  private final MemoryDisk disk = new MemoryDisk(1);
  private final BlockLog log = openLog(disk.getRoot());

  @Test
  void shouldFindTheBlockThatHoldsAKeyAfterReopening() {
    assertThat(findBlock(log, 5)).isNull();
    for (long key = 10; key <= 500; key += 10) {
      log.appendBlock(key, createPayload(key));
    }
    assertThat(log.syncFiles()).hasSizeGreaterThan(6);

    BlockLog reopened = openLog(disk.getRoot());

    assertThat(reopened.getLastKey()).isEqualTo(500);
    assertThat(findBlock(reopened, 9)).isNull();
    for (long key = 10; key < 510; key++) {
      assertThat(findBlock(reopened, key).key()).isEqualTo(key / 10 * 10);
    }
    assertThat(readVerifiedKeys(reopened)).hasSize(50).isSorted();
    assertThat(disk.getOpenFileCount()).isZero();
  }

  @Test
  void shouldKeepTheFilesOfAFewPooledReadersOpen() {
    log.enableReaderPool();
    for (long key = 0; key < 800; key++) {
      log.appendBlock(key, createPayload(key));
      for (long readKey : List.of(key, key / 2)) {
        try (BlockReader reader = log.openReader(readKey)) {
          assertThat(reader.readNextBlock().payload()).isEqualTo(createPayload(readKey));
        }
      }
    }
    assertThat(log.syncFiles()).hasSizeGreaterThan(64);
    assertThat(disk.getOpenFileCount()).isEqualTo(64);

    log.close();

    assertThat(disk.getOpenFileCount()).isZero();
  }

  @Test
  void shouldReadWithoutBlockingOnlyCachedBytesOfOpenFiles() {
    log.enableReaderPool();
    log.appendBlock(0, createPayload(0));
    log.syncFiles();
    disk.setCacheHitProbability(1);
    assertThatThrownBy(() -> readFirstPayload(ReadMode.CACHED_ONLY))
        .isInstanceOf(UncachedDataException.class);
    assertThat(disk.getOpenFileCount()).isZero();

    assertThat(readFirstPayload(ReadMode.BLOCKING)).isEqualTo(createPayload(0));
    assertThat(readFirstPayload(ReadMode.CACHED_ONLY)).isEqualTo(createPayload(0));

    disk.setCacheHitProbability(0);
    assertThatThrownBy(() -> readFirstPayload(ReadMode.CACHED_ONLY))
        .isInstanceOf(UncachedDataException.class);
    assertThat(readFirstPayload(ReadMode.BLOCKING)).isEqualTo(createPayload(0));
  }

  @Test
  void shouldKeepTheIndexEntriesOfLookupsWhileTheLogGrows() {
    BlockLog large = BlockLog.open(disk.getRoot(), "large", 1 << 20);
    large.enableReaderPool();
    int blockCount = 640;
    for (long key = 0; key < blockCount; key++) {
      large.appendBlock(key, createPayload(key));
      assertLookup(large, key);
      assertLookup(large, key / 3);
    }
    assertThat(large.estimateHeapBytes()).isBetween(24L * blockCount, 26L * blockCount);

    // A read of any entry would now fail.
    String indexName = BlockSegment.createEmpty("large", 0).getIndexFileName();
    for (int key = 0; key < blockCount; key++) {
      disk.flipBit(indexName, key * BlockSegment.INDEX_ENTRY_BYTES);
    }
    for (long key = 0; key < blockCount; key++) {
      assertLookup(large, key * 67 % blockCount);
    }

    large.close();
    assertThat(large.estimateHeapBytes()).isZero();
  }

  private static void assertLookup(BlockLog source, long key) {
    try (BlockReader reader = source.openReader(key)) {
      var payload = reader.readPayload(key);
      assertThat(payload.readBytes(payload.getRemaining())).isEqualTo(createPayload(key));
    }
  }

  private byte[] readFirstPayload(ReadMode mode) {
    try (BlockReader reader = log.openReader(0, mode)) {
      return reader.readNextBlock().payload();
    }
  }

  @Test
  void shouldWriteTheSameFilesRegardlessOfSyncsAndRestarts() {
    MemoryDisk otherDisk = new MemoryDisk(2);
    for (long key = 0; key < 50; key++) {
      log.appendBlock(key, createPayload(key));
      BlockLog restartedLog = openLog(otherDisk.getRoot());
      restartedLog.appendBlock(key, createPayload(key));
      restartedLog.syncFiles();
    }

    assertThat(otherDisk.captureImage()).usingRecursiveComparison().isEqualTo(disk.captureImage());
  }

  @Test
  void shouldWriteTheSameFilesForBatchesOfAnySize() {
    MemoryDisk otherDisk = new MemoryDisk(2);
    BlockLog batchedLog = openLog(otherDisk.getRoot());
    long key = 0;
    for (int batchSize = 1; batchSize <= 30; batchSize++) {
      boolean startsFile = batchSize % 7 == 0;
      List<byte[]> payloads = new ArrayList<>();
      for (; payloads.size() < batchSize; key++) {
        if (startsFile && payloads.isEmpty()) {
          log.appendBlockToNewFile(key, createPayload(key));
        } else {
          log.appendBlock(key, createPayload(key));
        }
        payloads.add(createPayload(key));
      }
      batchedLog.appendBlocks(key - batchSize, payloads, startsFile);
    }

    assertThat(batchedLog.syncFiles()).hasSizeGreaterThan(60).isEqualTo(log.syncFiles());
    assertThat(otherDisk.captureImage()).usingRecursiveComparison().isEqualTo(disk.captureImage());
  }

  @Test
  void shouldNameTheFileOfEveryBitFlip() {
    for (long key = 0; key < 20; key++) {
      log.appendBlock(key, createPayload(key));
    }
    MemoryDisk.Image image = disk.captureImage();

    for (RetainedFile file : log.syncFiles()) {
      for (int position = 0; position < file.length(); position++) {
        disk.restoreImage(image);
        disk.flipBit(file.name(), position);
        assertThatThrownBy(() -> readVerifiedKeys(openLog(disk.getRoot())))
            .isInstanceOfSatisfying(
                CorruptDataException.class,
                e -> assertThat(e.getFileName()).isEqualTo(file.name()));
      }
    }
  }

  @Test
  void shouldDetectAMisdirectedWriteOfIndexEntries() {
    for (long key = 0; key < 8; key++) {
      log.appendBlock(key, new byte[] {(byte) key});
    }
    log.syncFiles();
    String indexFileName = BlockSegment.createEmpty("events", 0).getIndexFileName();
    int entryBytes = BlockSegment.INDEX_ENTRY_BYTES;
    try (StorageFile indexFile = disk.getRoot().openFile(indexFileName)) {
      // Entries 4 and 5 overwrite entries 0 and 1.
      byte[] entries = indexFile.readBytes(4L * entryBytes, 2 * entryBytes);
      indexFile.write(0, entries, 0, entries.length);
    }

    try (BlockReader reader = log.openReader(0)) {
      assertThatThrownBy(reader::readNextBlock).isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void shouldReturnTheRightBlocksOrFailAfterEveryMisdirectedIndexWrite() {
    // Equal payloads make the entries of the two files differ only in their keys.
    byte[] payload = new byte[20];
    for (long key = 0; key < 60; key += 3) {
      log.appendBlock(key, payload);
    }
    List<String> indexNames =
        log.syncFiles().stream().map(RetainedFile::name).filter(n -> n.endsWith(".index")).toList();
    assertThat(indexNames).hasSize(2);
    MemoryDisk.Image image = disk.captureImage();
    int entryBytes = BlockSegment.INDEX_ENTRY_BYTES;
    for (int source = 0; source < 20; source++) {
      for (int target = 0; target < 20; target++) {
        for (int count = 1; count <= 10 - Math.max(source % 10, target % 10); count++) {
          disk.restoreImage(image);
          try (StorageFile file = disk.getRoot().openFile(indexNames.get(target / 10))) {
            byte[] entries = image.contentsByPath().get(indexNames.get(source / 10));
            file.write(
                (long) target % 10 * entryBytes,
                entries,
                source % 10 * entryBytes,
                count * entryBytes);
          }
          for (long key = 0; key < 60; key++) {
            assertKeysOrCorruptionFrom(key, /* isIntact= */ source == target);
          }
        }
      }
    }
  }

  @Test
  void shouldFindAndRepairTheExtentOfMisdirectedIndexEntries() {
    SnapshotStore store = new SnapshotStore(disk.getRoot());
    BlockLog retainedLog = openLog(store.getFilesDirectory());
    for (long key = 0; key < 8; key++) {
      retainedLog.appendBlock(key, new byte[] {(byte) key});
    }
    ManifestEntry index = store.createManifest(retainedLog.syncFiles()).getLast();
    Extent extent = index.streamExtents().toList().getFirst();
    int entryBytes = BlockSegment.INDEX_ENTRY_BYTES;
    try (StorageFile file = disk.getRoot().openSubdirectory("files").openFile(index.name())) {
      byte[] original = file.readBytes(0, extent.length());
      for (int target : List.of(0, 2, 6)) {
        file.write((long) target * entryBytes, original, 4 * entryBytes, 2 * entryBytes);

        assertThat(store.hasExtent(extent)).isFalse();
        assertThat(store.writeExtent(extent, new ByteReader(original))).isTrue();
        assertThat(file.readBytes(0, extent.length())).isEqualTo(original);
      }
    }
  }

  @Test
  void shouldFindAndRepairAnIndexWithTheEntriesOfAnotherFile() {
    SnapshotStore store = new SnapshotStore(disk.getRoot());
    Extent extent = writeIndexExtent(store, 1);
    byte[] original = readExtent(store, extent);
    byte[] foreign = createForeignIndex();

    overwriteExtent(extent, foreign);

    assertThat(store.hasExtent(extent)).isFalse();
    assertThat(store.writeExtent(extent, new ByteReader(foreign))).isFalse();
    assertThat(store.writeExtent(extent, new ByteReader(original))).isTrue();
    assertThat(readExtent(store, extent)).isEqualTo(original);
  }

  @Test
  void shouldAcceptTheLegacyChecksumOfAnIndexOnlyForAdjacentEntries() {
    SnapshotStore store = new SnapshotStore(disk.getRoot());
    Extent extent = toLegacyExtent(store, writeIndexExtent(store, 1));
    byte[] bytes = readExtent(store, extent);
    assertThat(extent.matchesBytes(bytes, store.getFilesDirectory())).isTrue();

    int entryBytes = BlockSegment.INDEX_ENTRY_BYTES;
    System.arraycopy(bytes, 4 * entryBytes, bytes, 0, 2 * entryBytes);

    assertThat(extent.matchesBytes(bytes, store.getFilesDirectory())).isFalse();
  }

  @Test
  void shouldRefuseTheEntriesOfAnotherFileUnderALegacyChecksum() {
    SnapshotStore store = new SnapshotStore(disk.getRoot());
    Extent extent = toLegacyExtent(store, writeIndexExtent(store, 1));
    byte[] original = readExtent(store, extent);
    byte[] foreign = createForeignIndex();
    assertThat(store.hasExtent(extent)).isTrue();

    overwriteExtent(extent, foreign);

    assertThat(store.hasExtent(extent)).isFalse();
    assertThat(store.writeExtent(extent, new ByteReader(foreign))).isFalse();
    assertThat(store.writeExtent(extent, new ByteReader(original))).isTrue();
    assertThat(store.hasExtent(extent)).isTrue();
  }

  @Test
  void shouldRefuseEntriesWithOtherKeysAndEqualPayloadsUnderALegacyChecksum() {
    SnapshotStore store = new SnapshotStore(disk.getRoot());
    Extent extent = toLegacyExtent(store, writeIndexExtent(store, 1));
    SnapshotStore otherStore = new SnapshotStore(disk.getRoot().openSubdirectory("other"));

    overwriteExtent(extent, readExtent(otherStore, writeIndexExtent(otherStore, 1, 100)));

    assertThat(store.hasExtent(extent)).isFalse();
  }

  @Test
  void shouldNotGiveANewChecksumToTheEntriesOfAnotherFile() {
    SnapshotStore store = new SnapshotStore(disk.getRoot());
    Extent extent = toLegacyExtent(store, writeIndexExtent(store, 1));
    overwriteExtent(extent, createForeignIndex());
    String dataName = extent.fileName().replace(".index", ".blocks");
    long dataLength = store.getFileLengths().get(dataName);
    store.restoreFiles(
        List.of(
            store.createManifest(List.of(new RetainedFile(dataName, dataLength))).getFirst(),
            new ManifestEntry(extent.fileName(), extent.length(), List.of(extent.checksum()))));

    try (StorageFile file = store.getFilesDirectory().openFile(extent.fileName())) {
      assertThatThrownBy(() -> file.write(extent.length(), new byte[1], 0, 1))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  private void overwriteExtent(Extent extent, byte[] bytes) {
    try (StorageFile file = disk.getRoot().openSubdirectory("files").openFile(extent.fileName())) {
      file.write(0, bytes, 0, bytes.length);
    }
  }

  private Extent writeIndexExtent(SnapshotStore store, int payloadBytes) {
    return writeIndexExtent(store, payloadBytes, 0);
  }

  private Extent writeIndexExtent(SnapshotStore store, int payloadBytes, long firstKey) {
    BlockLog retainedLog = openLog(store.getFilesDirectory());
    for (long key = firstKey; key < firstKey + 8; key++) {
      retainedLog.appendBlock(key, new byte[payloadBytes]);
    }
    return store
        .createManifest(retainedLog.syncFiles())
        .getLast()
        .streamExtents()
        .toList()
        .getFirst();
  }

  private byte[] createForeignIndex() {
    SnapshotStore store = new SnapshotStore(disk.getRoot().openSubdirectory("other"));
    return readExtent(store, writeIndexExtent(store, 2));
  }

  private static Extent toLegacyExtent(SnapshotStore store, Extent extent) {
    int checksum = Checksums.computeChecksum(readExtent(store, extent), 0, extent.length());
    return new Extent(extent.fileName(), extent.position(), extent.length(), checksum);
  }

  private static byte[] readExtent(SnapshotStore store, Extent extent) {
    try (StorageFile file = store.getFilesDirectory().openFile(extent.fileName())) {
      return file.readBytes(extent.position(), extent.length());
    }
  }

  private void assertKeysOrCorruptionFrom(long seekKey, boolean isIntact) {
    long expectedKey = seekKey / 3 * 3;
    try (BlockReader reader = log.openReader(seekKey)) {
      for (Block block = reader.readNextBlock(); block != null; block = reader.readNextBlock()) {
        assertThat(block.key()).isEqualTo(expectedKey);
        expectedKey += 3;
      }
      assertThat(expectedKey).isEqualTo(60);
    } catch (CorruptDataException e) {
      assertThat(isIntact).as(e.getMessage()).isFalse();
      assertThat(e.getFileName()).endsWith(".index");
    }
  }

  @Test
  void shouldRejectAKeyThatDoesNotRise() {
    log.appendBlock(5, createPayload(5));

    assertThatThrownBy(() -> log.appendBlock(5, createPayload(5)))
        .hasMessage("key 5 must exceed last key 5");
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void shouldDeliverEveryBlockToAReaderThatFollowsTheWriter() {
    int blockCount = 5000;
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (long key = 0; key < blockCount; key++) {
                log.appendBlock(key, createPayload(key));
              }
            });

    try (BlockReader reader = log.openReader(0)) {
      long expectedKey = 0;
      while (expectedKey < blockCount) {
        Block block = reader.readNextBlock();
        if (block != null) {
          assertThat(block.key()).isEqualTo(expectedKey++);
        }
      }
    }
    writer.join();
  }

  static BlockLog openLog(Directory directory) {
    return BlockLog.open(directory, "events", 200);
  }

  static byte[] createPayload(long key) {
    SplittableRandom random = new SplittableRandom(key);
    byte[] payload = new byte[random.nextInt(60)];
    random.nextBytes(payload);
    return payload;
  }

  static List<Long> readVerifiedKeys(BlockLog log) {
    List<Long> keys = new ArrayList<>();
    try (BlockReader reader = log.openReader(0)) {
      for (Block block = reader.readNextBlock(); block != null; block = reader.readNextBlock()) {
        assertThat(block.payload()).isEqualTo(createPayload(block.key()));
        keys.add(block.key());
      }
    }
    return keys;
  }

  /** Returns the last block whose key is at most {@code key}, or null if there is none. */
  private static Block findBlock(BlockLog log, long key) {
    try (BlockReader reader = log.openReader(key)) {
      Block block = reader.readNextBlock();
      return block != null && block.key() <= key ? block : null;
    }
  }
}
