package com.rivanne.history.index;

import com.rivanne.history.layout.HistoryLayout;
import com.rivanne.storage.Directory;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.PacedAppender;
import com.rivanne.storage.ReadMode;
import com.rivanne.storage.RetainedFile;
import com.rivanne.storage.StorageFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One index file with its in-memory filter. A segment of level 0 grows by one run for each recent
 * table; a merged segment is a single run. Only request keys are in the filter, because only
 * queries look up order keys.
 *
 * <p>One worker at a time writes. Any thread may probe the filter, and any worker may read.
 */
public final class IndexSegment {
  /** The file version of cluster versions 1 to 5. */
  public static final int LEGACY_VERSION = 1;

  public static final int LATEST_VERSION = 2;

  private static final String MAGIC = "RVID";

  private final Directory directory;
  private final HistoryLayout layout;
  private final int shard;
  private final SegmentId id;
  // For each run of level 0. A filter is published before its run.
  private final List<RunFilter> runFilters = new CopyOnWriteArrayList<>();
  private volatile BloomFilter filter;
  private volatile long filterBytes;
  private volatile List<IndexRun> runs = List.of();
  private volatile @Nullable StorageFile file;
  private @Nullable PacedAppender appender;
  private long syncedLength;
  private int version;

  /**
   * Creates an empty segment without touching the disk.
   *
   * @param version that of a new file, which {@link #loadFile} replaces
   */
  public IndexSegment(
      Directory directory, HistoryLayout layout, int shard, SegmentId id, int version) {
    this.shard = shard;
    this.version = version;
    this.directory = directory;
    this.layout = layout;
    this.id = id;
    filter = new BloomFilter((long) layout.filterBitsPerId() << getIdCountLog2(layout, id.level()));
    filterBytes = computeFilterBytes(layout, id.level());
  }

  /** Returns the heap that the filters of a complete segment of {@code level} take. */
  public static long computeFilterBytes(HistoryLayout layout, int level) {
    long bitsPerId = (long) layout.filterBitsPerId() + (level == 0 ? RunFilter.BITS_PER_ID : 0);
    return (bitsPerId << getIdCountLog2(layout, level)) / Byte.SIZE;
  }

  /** Returns those of {@code segments} that may list {@code hash} from a block on, last first. */
  public static List<IndexSegment> selectSegments(
      List<IndexSegment> segments, long hash, long firstBlock) {
    List<IndexSegment> found = new ArrayList<>();
    for (int index = segments.size() - 1; index >= 0; index--) {
      IndexSegment segment = segments.get(index);
      if (segment.mightContain(hash) && !segment.endsBefore(firstBlock)) {
        found.add(segment);
      }
    }
    return found;
  }

  /** Returns the heap that the filters take once the segment has all its runs. */
  public long getFilterBytes() {
    return filterBytes;
  }

  /** Sizes the filters for the IDs that they hold. No table may be appended afterwards. */
  public void shrinkFilters() {
    BloomFilter folded = filter.foldBlocks(layout.filterBitsPerId());
    filter = folded;
    filterBytes =
        folded.getByteCount() + runFilters.stream().mapToLong(RunFilter::getByteCount).sum();
  }

  public SegmentId getId() {
    return id;
  }

  /** Returns the number of recent tables whose entries have been written to the file. */
  public long getTableCount() {
    return id.level() == 0
        ? runs.size()
        : (long) runs.size() << layout.getTableCountLog2(id.level());
  }

  /** Returns whether the file has runs, and they list only blocks before {@code block}. */
  public boolean endsBefore(long block) {
    List<IndexRun> written = runs;
    return !written.isEmpty() && written.getLast().endBlock() <= block;
  }

  /** Reads the filter blocks of {@code hashes} into the CPU cache; returns an arbitrary value. */
  public long preloadHashes(long[] hashes, int hashCount) {
    BloomFilter current = filter;
    long sum = 0;
    for (int index = 0; index < hashCount; index++) {
      sum += current.preloadBlock(hashes[index]);
    }
    return sum;
  }

  /** Sets the flag of each request hash that an entry may have to 1. */
  public void flagHashes(long[] hashes, int hashCount, byte[] flags) {
    BloomFilter current = filter;
    for (int index = 0; index < hashCount; index++) {
      flags[index] |= (byte) current.countMatches(hashes[index]);
    }
  }

  /** Returns false only if no entry has {@code hash}. Does not block. */
  public boolean mightContain(long hash) {
    return !KeyHasher.isRequestHash(hash) || filter.mightContain(hash);
  }

  /** Tests the blocks listed under {@code hash}, newest first, and returns whether one matched. */
  public boolean searchBlocks(long hash, ReadMode mode, LongPredicate matchesBlock) {
    List<IndexRun> written = runs;
    boolean usesRunFilters = id.level() == 0 && KeyHasher.isRequestHash(hash);
    for (int index = written.size() - 1; index >= 0; index--) {
      if (usesRunFilters && !runFilters.get(index).mightContain(hash)) {
        continue;
      }
      long[] blocks = written.get(index).findBlocks(getFile(), mode, hash);
      for (int position = blocks.length - 1; position >= 0; position--) {
        if (matchesBlock.test(blocks[position])) {
          return true;
        }
      }
    }
    return false;
  }

  /** Opens the existing file, verifies all of it and rebuilds the filter. */
  public void loadFile() {
    StorageFile opened = directory.openFile(id.getFileName());
    file = opened;
    appender = new PacedAppender(opened);
    syncedLength = opened.getLength();
    version = new FileFormat(MAGIC, LATEST_VERSION).readVersion(opened);
    if (version != LEGACY_VERSION) {
      FileFormat.verifyVersion(id.getFileName(), version, LATEST_VERSION);
    }

    List<IndexRun> loadedRuns = new ArrayList<>();
    for (long end = syncedLength;
        end > FileFormat.HEADER_BYTES;
        end = loadedRuns.getFirst().pageOffsets()[0]) {
      loadedRuns.addFirst(
          IndexRun.readTrailer(opened, createFormat(), end, layout.getPageCountLog2(id.level())));
    }
    for (IndexRun run : loadedRuns) {
      run.loadPageChecksums(opened);
      addToFilters(run);
    }
    runs = List.copyOf(loadedRuns);
  }

  /** Appends the entries of a full table, whose blocks are all before {@code endBlock}. */
  public void appendTable(FullTable table, long endBlock) {
    EntryList entries = table.getTable().getEntries().copySorted(0);
    addToFilterOnce(table, entries);
    RunWriter writer = startRun(entries.getFirstBlock(), endBlock);
    writer.writeSlice(entries, 1);
    runFilters.add(new RunFilter(entries));
    publishRun(writer);
  }

  /** Adds a table's keys to the filter ahead of {@link #appendTable}. Any worker may call it. */
  public void addToFilterEarly(FullTable table) {
    addToFilterOnce(table, table.getTable().getEntries());
  }

  private synchronized void addToFilterOnce(FullTable table, EntryList entries) {
    if (!table.isInSegmentFilter()) {
      addToFilter(entries);
      table.setInSegmentFilter();
    }
  }

  void addToFilter(EntryList entries) {
    BloomFilter target = filter;
    for (int index = 0; index < entries.getCount(); index++) {
      if (KeyHasher.isRequestHash(entries.getHash(index))) {
        target.addHash(entries.getHash(index));
      }
    }
  }

  public RetainedFile syncFile() {
    PacedAppender output = Objects.requireNonNull(appender);
    if (output.getLength() != syncedLength) {
      output.sync();
      syncedLength = output.getLength();
    }
    return new RetainedFile(id.getFileName(), syncedLength);
  }

  public void closeFile() {
    StorageFile opened = file;
    if (opened != null) {
      opened.close();
    }
  }

  /** Returns an empty segment of the same index, whose file will have this one's version. */
  IndexSegment createSibling(SegmentId siblingId) {
    return new IndexSegment(directory, layout, shard, siblingId, version);
  }

  List<IndexRun> getRuns() {
    return runs;
  }

  StorageFile getFile() {
    return Objects.requireNonNull(file);
  }

  RunWriter startRun(long firstBlock, long endBlock) {
    if (appender == null) {
      StorageFile created = directory.createFile(id.getFileName());
      file = created;
      new FileFormat(MAGIC, version).writeHeader(created);
      appender = new PacedAppender(created);
    }
    return new RunWriter(
        appender, createFormat(), firstBlock, endBlock, layout.getPageCountLog2(id.level()));
  }

  void publishRun(RunWriter writer) {
    List<IndexRun> extended = new ArrayList<>(runs);
    extended.add(writer.finishRun());
    runs = List.copyOf(extended);
  }

  private RunFormat createFormat() {
    return version == LEGACY_VERSION
        ? new LegacyRunFormat()
        : new PackedRunFormat(shard, id, layout.idsPerPageLog2());
  }

  private static int getIdCountLog2(HistoryLayout layout, int level) {
    return layout.idsPerTableLog2() + layout.getTableCountLog2(level);
  }

  private void addToFilters(IndexRun run) {
    BloomFilter target = filter;
    EntryList runEntries = new EntryList(run.firstBlock());
    IndexRun.EntryVisitor visitor =
        (hash, block) -> {
          if (KeyHasher.isRequestHash(hash)) {
            target.addHash(hash);
          }
          if (id.level() == 0) {
            runEntries.addEntry(hash, block);
          }
        };
    int pagesPerRead = Math.min(run.getPageCount(), IndexRun.MAX_PAGES_PER_READ);
    for (int page = 0; page < run.getPageCount(); page += pagesPerRead) {
      run.readPages(getFile(), page, pagesPerRead, visitor);
    }
    if (id.level() == 0) {
      runFilters.add(new RunFilter(runEntries));
    }
  }
}
