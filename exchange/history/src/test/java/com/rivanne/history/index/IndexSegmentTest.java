package com.rivanne.history.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.history.HistoryConfig;
import com.rivanne.history.layout.HistoryLayout;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.ReadMode;
import com.rivanne.storage.StorageFile;
import com.rivanne.testkit.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class IndexSegmentTest {
  private static final HistoryLayout LAYOUT = HistoryConfig.SMALL.layout();
  private static final int SHARD = 5;
  private static final SegmentId ID = new SegmentId(0, 0);

  private final MemoryDisk disk = new MemoryDisk(1);

  private final IndexSegment segment =
      new IndexSegment(disk.getRoot(), LAYOUT, SHARD, ID, IndexSegment.LATEST_VERSION);

  @Test
  void shouldFilterATableBeforeItIsWrittenAndIgnoreItAfterItsReuse() {
    RecentTable table = new RecentTable(LAYOUT.idsPerTableLog2());
    table.addEntry(2, 0);
    FullTable fullTable = new FullTable(table);
    assertThat(segment.mightContain(2)).isFalse();

    segment.addToFilterEarly(fullTable);

    assertThat(fullTable.isInSegmentFilter()).isTrue();
    assertThat(segment.mightContain(2)).isTrue();

    segment.appendTable(fullTable, 1);
    table.clear(1);
    table.addEntry(4, 1);
    segment.addToFilterEarly(fullTable);

    assertThat(segment.searchBlocks(2, ReadMode.BLOCKING, block -> block == 0)).isTrue();
    assertThat(segment.mightContain(4)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {IndexSegment.LEGACY_VERSION, IndexSegment.LATEST_VERSION})
  void shouldDetectAValidPageThatOverwroteAnother(int version) {
    IndexSegment written = writeEqualPages(SHARD, ID, version);
    overwriteFirstPageWithSecond(written);

    assertThatThrownBy(() -> written.searchBlocks(0, ReadMode.BLOCKING, _ -> true))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void shouldDetectAValidPageThatOverwroteAnotherAfterARestart() {
    overwriteFirstPageWithSecond(writeEqualPages(SHARD, ID, IndexSegment.LATEST_VERSION));

    assertThatThrownBy(segment::loadFile).isInstanceOf(CorruptDataException.class);
  }

  @Test
  @ExpectedToFail(
      value = "No checksum in a file from before cluster version 6 covers a position",
      withExceptions = AssertionError.class)
  void shouldDetectAValidPageThatOverwroteAnotherInALegacyFileAfterARestart() {
    overwriteFirstPageWithSecond(writeEqualPages(SHARD, ID, IndexSegment.LEGACY_VERSION));

    assertThatThrownBy(segment::loadFile).isInstanceOf(CorruptDataException.class);
  }

  @ParameterizedTest
  @CsvSource({"6, 0", "5, 2"})
  void shouldDetectTheContentOfAnotherFileAfterARestart(int shard, long firstTable) {
    SegmentId otherId = new SegmentId(firstTable, 0);
    writeEqualPages(shard, otherId, IndexSegment.LATEST_VERSION).closeFile();
    if (!otherId.equals(ID)) {
      disk.getRoot().renameFile(otherId.getFileName(), ID.getFileName());
    }

    assertThatThrownBy(segment::loadFile).isInstanceOf(CorruptDataException.class);
  }

  /** The hashes are uniform, or fill one end of a page, and the blocks span 1 to 2^22. */
  @ParameterizedTest
  @ValueSource(ints = {IndexSegment.LEGACY_VERSION, IndexSegment.LATEST_VERSION})
  void shouldFindExactlyTheBlocksOfEachHashAfterARestart(int version) {
    SplittableRandom random = new SplittableRandom(version);
    for (int tableNumber = 0; tableNumber < 200; tableNumber++) {
      SegmentId id = new SegmentId(tableNumber, 0);
      long blockCount = 1L << random.nextInt(23);
      long hashMask = random.nextBoolean() ? 0 : (1L << KeyHasher.HASH_BITS) - 1;
      long hashLimit = 1L << (random.nextBoolean() ? KeyHasher.HASH_BITS : random.nextInt(40));
      RecentTable table = new RecentTable(LAYOUT.idsPerTableLog2());
      Map<Long, TreeSet<Long>> expectedBlocks = new HashMap<>();
      for (int count = random.nextInt(300); count > 0; count--) {
        long hash = random.nextLong(hashLimit) ^ hashMask;
        long block = random.nextLong(blockCount);
        table.addEntry(hash, block);
        expectedBlocks.computeIfAbsent(hash, _ -> new TreeSet<>()).add(block);
        expectedBlocks.putIfAbsent(hash ^ 1, new TreeSet<>());
      }
      new IndexSegment(disk.getRoot(), LAYOUT, SHARD, id, version)
          .appendTable(new FullTable(table), blockCount);
      var restored = new IndexSegment(disk.getRoot(), LAYOUT, SHARD, id, 0);
      restored.loadFile();

      expectedBlocks.forEach(
          (hash, blocks) -> {
            List<Long> foundBlocks = new ArrayList<>();
            restored.searchBlocks(hash, ReadMode.BLOCKING, block -> !foundBlocks.add(block));
            assertThat(foundBlocks).containsExactlyElementsOf(blocks.reversed());
            assertThat(blocks.isEmpty() || restored.mightContain(hash)).isTrue();
          });
    }
  }

  /** Writes one run, whose pages have one length. */
  private IndexSegment writeEqualPages(int shard, SegmentId id, int version) {
    RecentTable table = new RecentTable(LAYOUT.idsPerTableLog2());
    int pageCountLog2 = LAYOUT.getPageCountLog2(0);
    for (long page = 0; page < 1 << pageCountLog2; page++) {
      table.addEntry((page << (KeyHasher.HASH_BITS - pageCountLog2)) + 2 * page, 0);
    }
    IndexSegment written = new IndexSegment(disk.getRoot(), LAYOUT, shard, id, version);
    written.appendTable(new FullTable(table), 1);
    assertThat(written.searchBlocks(0, ReadMode.BLOCKING, _ -> true)).isTrue();
    return written;
  }

  private void overwriteFirstPageWithSecond(IndexSegment written) {
    int[] offsets = written.getRuns().getFirst().pageOffsets();
    try (StorageFile file = disk.getRoot().openFile(ID.getFileName())) {
      byte[] page = file.readBytes(offsets[1], offsets[2] - offsets[1]);
      assertThat(page).hasSize(offsets[1] - offsets[0]);
      file.write(offsets[0], page, 0, page.length);
    }
  }
}
