package com.rivanne.history.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.history.HistoryConfig;
import com.rivanne.history.layout.HistoryLayout;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.ReadMode;
import com.rivanne.storage.StorageFile;
import com.rivanne.testkit.disk.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class IndexSegmentTest {
  private static final HistoryLayout LAYOUT = HistoryConfig.SMALL.layout();
  private static final SegmentId ID = new SegmentId(0, 0);

  private final MemoryDisk disk = new MemoryDisk(1);

  private final IndexSegment segment = new IndexSegment(disk.getRoot(), LAYOUT, ID);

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

  @Test
  void shouldDetectAValidPageThatOverwroteAnother() {
    overwriteFirstPageWithSecond();

    assertThatThrownBy(() -> segment.searchBlocks(0, ReadMode.BLOCKING, _ -> true))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  @ExpectedToFail(
      value = "A start takes each page's checksum from the file, and none covers the position",
      withExceptions = AssertionError.class)
  void shouldDetectAValidPageThatOverwroteAnotherAfterARestart() {
    overwriteFirstPageWithSecond();
    var restored = new IndexSegment(disk.getRoot(), LAYOUT, ID);

    assertThatThrownBy(
            () -> {
              restored.loadFile();
              restored.searchBlocks(0, ReadMode.BLOCKING, _ -> true);
            })
        .isInstanceOf(CorruptDataException.class);
  }

  private void overwriteFirstPageWithSecond() {
    RecentTable table = new RecentTable(LAYOUT.idsPerTableLog2());
    int pageCountLog2 = LAYOUT.getPageCountLog2(0);
    for (long page = 0; page < 1 << pageCountLog2; page++) {
      table.addEntry((page << (KeyHasher.HASH_BITS - pageCountLog2)) + 2 * page, 0);
    }
    segment.appendTable(new FullTable(table), 1);

    assertThat(segment.searchBlocks(0, ReadMode.BLOCKING, _ -> true)).isTrue();
    int[] offsets = segment.getRuns().getFirst().pageOffsets();
    try (StorageFile file = disk.getRoot().openFile(ID.getFileName())) {
      byte[] page = file.readBytes(offsets[1], offsets[2] - offsets[1]);
      assertThat(page).hasSize(offsets[1] - offsets[0]);
      file.write(offsets[0], page, 0, page.length);
    }
  }
}
