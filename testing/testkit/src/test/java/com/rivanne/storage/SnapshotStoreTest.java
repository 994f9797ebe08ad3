package com.rivanne.storage;

import static com.rivanne.storage.BlockLogTest.createPayload;
import static com.rivanne.storage.BlockLogTest.openLog;
import static com.rivanne.storage.BlockLogTest.readVerifiedKeys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteReader;
import com.rivanne.testkit.disk.FileDamage;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.testkit.disk.SimulatedCrashException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SnapshotStoreTest {
  private static final int ENTRIES_PER_SNAPSHOT = 5;
  private static final int LAST_INDEX = 20;

  private final MemoryDisk disk = new MemoryDisk(1);
  private final SnapshotStore store = new SnapshotStore(disk.getRoot());
  private long savedIndex;

  @Test
  void shouldRestoreTheLastOrTheInterruptedSnapshotAfterAPowerLossAtAnyOperation() {
    applyEntriesAfter(0);
    long operationCount = disk.getOperationCount();
    MemoryDisk.Image expectedImage = disk.captureImage();

    for (int attempt = 0; attempt < 5 * operationCount; attempt++) {
      disk.wipeFiles();
      savedIndex = 0;
      disk.crashAfterOperations(attempt % operationCount);
      assertThatThrownBy(() -> applyEntriesAfter(0)).isInstanceOf(SimulatedCrashException.class);
      disk.losePower();

      Snapshot snapshot = store.loadSnapshot();
      long index = snapshot == null ? 0 : snapshot.index();
      store.restoreFiles(snapshot == null ? List.of() : snapshot.files());
      assertThat(index).isIn(savedIndex, savedIndex + ENTRIES_PER_SNAPSHOT);
      assertThat(readVerifiedKeys(openLog(store.getFilesDirectory())))
          .isEqualTo(LongStream.rangeClosed(1, index).boxed().toList());

      applyEntriesAfter(index);
      assertThat(disk.captureImage().contentsByPath())
          .containsExactlyInAnyOrderEntriesOf(expectedImage.contentsByPath());
    }
  }

  @Test
  void shouldLoadEveryFieldUntilTheSnapshotIsDeleted() {
    byte[] state = new byte[5 << 20];
    state[state.length - 1] = 1;
    var file = new ManifestEntry("a", 9, List.of(-5));
    store.saveSnapshot(new Snapshot(7, 3, state, List.of(file)));
    disk.losePower();

    Snapshot snapshot = store.loadSnapshot();
    assertThat(snapshot.index()).isEqualTo(7);
    assertThat(snapshot.term()).isEqualTo(3);
    assertThat(snapshot.state()).isEqualTo(state);
    assertThat(snapshot.files()).containsExactly(file);

    store.deleteSnapshot();
    disk.losePower();
    assertThat(store.loadSnapshot()).isNull();
  }

  @Test
  void shouldDeleteAQuarantinedSnapshotWithItsSuccessor() {
    store.saveSnapshot(new Snapshot(7, 3, new byte[1], List.of()));
    assertThat(store.quarantineSnapshot()).isTrue();
    store.saveSnapshot(new Snapshot(8, 3, new byte[1], List.of()));

    store.deleteSnapshot();
    disk.losePower();

    assertThat(disk.listPaths()).noneMatch(path -> path.startsWith("snapshot"));
  }

  @Test
  void shouldDetectEveryBitFlipAndTruncation() {
    applyEntriesAfter(0);
    MemoryDisk.Image image = disk.captureImage();

    for (int position = 0; position < image.contentsByPath().get("snapshot").length; position++) {
      disk.restoreImage(image);
      disk.flipBit("snapshot", position);
      assertThatThrownBy(store::loadSnapshot).isInstanceOf(CorruptDataException.class);

      disk.restoreImage(image);
      disk.getRoot().openFile("snapshot").truncate(position);
      assertThatThrownBy(store::loadSnapshot).isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void shouldNameAMissingOrShortRetainedFile() {
    applyEntriesAfter(0);
    List<ManifestEntry> manifest = store.loadSnapshot().files();
    String name = manifest.getLast().name();

    FileDamage.TRUNCATE.applyTo(disk, "files/" + name);
    assertThatThrownBy(() -> store.restoreFiles(manifest)).hasMessageContaining(name);
    FileDamage.DELETE.applyTo(disk, "files/" + name);
    assertThatThrownBy(() -> store.restoreFiles(manifest)).hasMessageContaining(name);
  }

  @Test
  void shouldNotMistakeAnotherFormatVersionForCorruption() {
    new FileFormat("RVSN", 99).writeHeader(disk.getRoot().createFile("snapshot"));

    assertThatThrownBy(store::loadSnapshot)
        .isInstanceOf(StorageException.class)
        .hasMessageContaining("format version 99");
  }

  @Test
  void shouldChecksumWhatWasWrittenAndRepairSingleExtents() {
    byte[] bytes = new byte[2 * Extent.MAX_BYTES + 100];
    new SplittableRandom(1).nextBytes(bytes);
    StorageFile file = store.getFilesDirectory().createFile("a");
    file.write(0, bytes, 0, 7);
    file.write(7, bytes, 7, bytes.length - 7);
    disk.flipBit("files/a", Extent.MAX_BYTES + 5);
    store.saveSnapshot(
        new Snapshot(
            1, 1, new byte[0], store.createManifest(List.of(new RetainedFile("a", bytes.length)))));
    List<Extent> extents = store.loadSnapshot().listExtents();

    assertThat(extents).map(store::hasExtent).containsExactly(true, false, true);

    // A prefix repairs the extent only if it covers the flipped bit.
    assertThat(store.writeExtent(extents.get(1), new ByteReader(bytes, Extent.MAX_BYTES, 5)))
        .isFalse();
    assertThat(store.writeExtent(extents.get(1), new ByteReader(bytes, Extent.MAX_BYTES, 6)))
        .isTrue();

    assertThat(extents).allMatch(store::hasExtent);
  }

  @Test
  void shouldNotExtendTheChecksumOfACorruptLastExtent() {
    store.getFilesDirectory().createFile("a").write(0, new byte[9], 0, 9);
    List<ManifestEntry> manifest = store.createManifest(List.of(new RetainedFile("a", 9)));
    disk.flipBit("files/a", 3);
    store.restoreFiles(manifest);
    StorageFile file = store.getFilesDirectory().openFile("a");

    assertThatThrownBy(() -> file.write(9, new byte[1], 0, 1))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void shouldKeepTrailingBytesForPeersUntilTheyAreDeleted() {
    byte[] bytes = createRandomBytes(10_000);
    List<ManifestEntry> manifest = writeFile("a", Arrays.copyOf(bytes, 100));
    store.getFilesDirectory().openFile("a").write(100, bytes, 100, bytes.length - 100);
    writeFile("b", bytes);
    writeFile("c", bytes);

    store.resumeFiles(manifest);
    Directory files = store.getFilesDirectory();
    assertThat(files.listFiles()).containsExactly("a");
    assertThat(files.openFile("a").getLength()).isEqualTo(100);
    files.openFile("a").write(100, bytes, 100, 50);
    files.createFile("b").write(0, bytes, 0, 20);

    assertThat(files.openFile("a").getLength()).isEqualTo(150);
    assertThat(List.of("a", "b", "c"))
        .allSatisfy(name -> assertThat(store.readStoredBytes(name, 0, 20_000)).isEqualTo(bytes));
    store.deleteTrailingBytes();
    assertThat(store.getFileLengths()).isEqualTo(Map.of("a", 150L, "b", 20L));
  }

  @Test
  void shouldRepairAnExtentFromACopyThatEndsInTornBytes() {
    byte[] bytes = createRandomBytes(10_000);
    Extent extent = new Snapshot(1, 1, new byte[0], writeFile("a", bytes)).listExtents().getFirst();
    disk.flipBit("files/a", 10);
    disk.flipBit("files/a", 5000);
    Arrays.fill(bytes, 5100, 9000, (byte) 0);

    assertThat(store.writeExtent(extent, new ByteReader(bytes, 0, 9500))).isTrue();
    assertThat(store.hasExtent(extent)).isTrue();
  }

  @Test
  void shouldOverwriteUnreadableTrailingBytes() {
    byte[] bytes = createRandomBytes(20_000);
    List<ManifestEntry> manifest = writeFile("a", Arrays.copyOf(bytes, 100));
    store.getFilesDirectory().openFile("a").write(100, bytes, 100, bytes.length - 100);
    disk.loseByte("files/a", 9000);
    store.resumeFiles(manifest);

    StorageFile file = store.getFilesDirectory().openFile("a");
    for (int position = 100; position < bytes.length; position += 100) {
      file.write(position, bytes, position, 100);
    }

    assertThat(store.readStoredBytes("a", 0, 30_000)).isEqualTo(bytes);
  }

  @Test
  void shouldKeepTrailingBytesWhileAnUnreadableExtentIsRepaired() {
    byte[] bytes = createRandomBytes(20_000);
    List<ManifestEntry> manifest = writeFile("a", Arrays.copyOf(bytes, 9000));
    store.getFilesDirectory().openFile("a").write(9000, bytes, 9000, bytes.length - 9000);
    disk.loseByte("files/a", 10);
    Extent extent = new Snapshot(1, 1, new byte[0], manifest).listExtents().getFirst();

    assertThat(store.writeExtent(extent, new ByteReader(bytes, 0, 9000))).isTrue();

    assertThat(store.readStoredBytes("a", 0, 30_000)).isEqualTo(bytes);
  }

  private static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(1).nextBytes(bytes);
    return bytes;
  }

  private List<ManifestEntry> writeFile(String name, byte[] bytes) {
    store.getFilesDirectory().createFile(name).write(0, bytes, 0, bytes.length);
    return store.createManifest(List.of(new RetainedFile(name, bytes.length)));
  }

  private void applyEntriesAfter(long appliedIndex) {
    BlockLog log = openLog(store.getFilesDirectory());
    for (long index = appliedIndex + 1; index <= LAST_INDEX; index++) {
      log.appendBlock(index, createPayload(index));
      if (index % ENTRIES_PER_SNAPSHOT == 0) {
        store.saveSnapshot(
            new Snapshot(index, 1, createPayload(index), store.createManifest(log.syncFiles())));
        savedIndex = index;
      }
    }
  }
}
