package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.index.FullTable;
import com.rivanne.history.index.HashKey;
import com.rivanne.history.index.IndexFilters;
import com.rivanne.history.index.IndexSegment;
import com.rivanne.history.index.KeyHasher;
import com.rivanne.history.index.RecentTable;
import com.rivanne.history.index.SegmentId;
import com.rivanne.history.index.SegmentMerge;
import com.rivanne.history.layout.HistoryLayout;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps key hashes to the blocks that mention them: a log-structured merge tree of one active table,
 * full tables that wait for the writer, and segments on disk. Owned by the shard's event loop.
 *
 * <p>Tables end at points that the log decides, and a merge combines an aligned group of segments,
 * so each file is a pure function of the log. Which merges have finished depends on timing; only a
 * snapshot's list of files shows that, never its state.
 *
 * <p>It has the keys that {@link RisingIds} does not locate. The hash is 40 bits of SipHash-1-3,
 * under a random key that the shard's log holds; tables that are only in memory use a faster hash
 * with secrets derived from that key. Entries from before cluster version 4 keep an unkeyed hash,
 * which lookups also try until their days are archived. A recent table of 32,768 IDs becomes one
 * sorted run on disk. Sixteen runs form a segment, {@code ids-FIRSTTABLE-LEVEL.runs}, with one
 * in-memory Bloom filter of 15 bits per ID. Four aligned segments merge into one of the next level,
 * up to level 3 (33.5M IDs). A run is checksummed pages of about 128 IDs, chosen by the hash's
 * leading bits, and a trailer with their offsets. Until a segment is merged, each run also has a
 * filter of 6 bits per ID. Filters are rebuilt from the runs at start.
 */
final class KeyIndex {
  /** The blocks from an order's acceptance on that may mention it without being listed. */
  static final int UNLISTED_ORDER_BLOCK_COUNT = 4;

  private static final int MAX_PENDING_MERGE_COUNT = 8;

  private final int shard;
  private final HistoryLayout layout;
  private final Workers workers;
  private final Directory directory;
  private final KeyHasher unkeyedHasher;
  private KeyHasher hasher;
  // Only earlier blocks can be listed under hashes of unkeyedHasher.
  private long unkeyedEndBlock;
  // Oldest first. The last is activeTable.
  private final List<RecentTable> tables = new ArrayList<>();
  // The same tables, without the last.
  private final List<FullTable> fullTables = new ArrayList<>();
  // Oldest first.
  private final List<IndexSegment> segments = new ArrayList<>();
  // Merged, but possibly still in use by a search or a snapshot.
  private final List<IndexSegment> retiredSegments = new ArrayList<>();
  private final List<String> obsoleteFileNames = new ArrayList<>();
  private RecentTable activeTable;
  private long activeTableNumber;
  // The numbers of the full tables that wait for the writer.
  private final Deque<Long> unwrittenTableNumbers = new ArrayDeque<>();
  private @Nullable RecentTable spareTable;
  // Those of the last captureFilters, which another thread may still probe.
  private final List<RecentTable> capturedTables = new ArrayList<>();
  private @Nullable SegmentMerge runningMerge;
  // Whether a leader has probed the active table.
  private boolean probed;
  private boolean backlogged;
  private boolean omissionEnabled;
  // Of the next segment of level 0.
  private int segmentVersion = IndexSegment.LEGACY_VERSION;

  // Only written, so that the compiler cannot remove the loads that preload.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  KeyIndex(int shard, HistoryLayout layout, Workers workers, Directory directory) {
    this.shard = shard;
    this.layout = layout;
    this.workers = workers;
    this.directory = directory;
    unkeyedHasher = new KeyHasher(layout.hashSeed());
    hasher = unkeyedHasher;
    activeTable = new RecentTable(layout.idsPerTableLog2());
    tables.add(activeTable);
  }

  /** Loads the directory's segments and the state of {@link #captureSnapshot}. Blocks. */
  void restoreState(ByteReader state, boolean packed) {
    activeTableNumber = state.readVarLong();
    if (packed) {
      activeTable.restoreState(state);
    } else {
      activeTable.restoreLegacyState(state);
    }
    long tableCount = 0;
    for (String fileName : directory.listFiles()) {
      SegmentId id = SegmentId.parseFileName(fileName);
      if (id == null) {
        continue;
      }
      if (!canFollow(id.firstTable(), tableCount)) {
        throw new CorruptDataException(
            fileName, "expected a segment that starts at table " + tableCount);
      }
      IndexSegment segment = addSegment(id);
      segment.loadFile();
      tableCount = id.firstTable() + segment.getTableCount();
      boolean isComplete = tableCount % (1L << layout.tablesPerSegmentLog2()) == 0;
      if (!isComplete && tableCount != activeTableNumber) {
        segment.shrinkFilters();
      }
    }
    if (!canFollow(activeTableNumber, tableCount)) {
      throw new CorruptDataException(
          new SegmentId(tableCount, 0).getFileName(),
          "segments hold " + tableCount + " tables, expected " + activeTableNumber);
    }
  }

  /** Returns the hasher of new entries. */
  KeyHasher getHasher() {
    return hasher;
  }

  /**
   * Returns the hasher of the entries before {@link #setHashKey}, if {@code block} can have one.
   */
  @Nullable KeyHasher findEarlierHasher(long block) {
    return block < unkeyedEndBlock ? unkeyedHasher : null;
  }

  long getUnkeyedEndBlock() {
    return unkeyedEndBlock;
  }

  /** Hashes new entries with {@code key}. Existing ones list blocks before {@code endBlock}. */
  void setHashKey(HashKey key, long endBlock) {
    hasher = new KeyHasher(key);
    unkeyedEndBlock = endBlock;
  }

  void writeHashKey(ByteWriter writer) {
    HashKey key = hasher.getKey();
    writer.writeBoolean(key != null);
    if (key != null) {
      key.writeTo(writer);
      writer.writeVarLong(unkeyedEndBlock);
    }
  }

  void restoreHashKey(ByteReader reader) {
    if (reader.readBoolean()) {
      setHashKey(HashKey.readFrom(reader), reader.readVarLong());
    }
  }

  /** Returns whether merges are so far behind that lookups would slow down. */
  boolean isBacklogged() {
    return backlogged;
  }

  /**
   * Includes the output of the largest merge that is due before another segment of level 0 fills.
   */
  long estimateFilterBytes() {
    long totalBytes = 0;
    long mergeBytes = 0;
    int firstIndex = 0;
    for (int index = 0; index < segments.size(); index++) {
      totalBytes += segments.get(index).getFilterBytes();
      long range = getMergeRange(segments.get(index));
      if (index + 1 == segments.size() || getMergeRange(segments.get(index + 1)) != range) {
        mergeBytes =
            Math.max(mergeBytes, estimateMergeBytes(segments.subList(firstIndex, index + 1)));
        firstIndex = index + 1;
      }
    }
    return totalBytes + mergeBytes;
  }

  /** Returns the heap of the tables in memory. */
  long estimateTableBytes() {
    return tables.stream().mapToLong(RecentTable::estimateHeapBytes).sum()
        + (spareTable == null ? 0 : spareTable.estimateHeapBytes());
  }

  /** Starts to follow the rules of cluster version 2, under which most events have no entry. */
  void enableOmission() {
    omissionEnabled = true;
  }

  /** Starts to create the files of cluster version 6. A growing segment keeps its version. */
  void enableVersion6() {
    segmentVersion = IndexSegment.LATEST_VERSION;
  }

  /** Returns whether to start a new table at {@code openBlock}. */
  boolean isActiveTableFull(long openBlock) {
    return activeTable.isFull()
        || (omissionEnabled && activeTable.isOversized(openBlock, getTablesPerTopSegment()));
  }

  /** Returns false if a query for an order reads {@code block} anyway. */
  boolean needsOrderEntry(long acceptanceBlock, long block) {
    return !omissionEnabled || block >= acceptanceBlock + UNLISTED_ORDER_BLOCK_COUNT;
  }

  void addEntry(long hash, long block) {
    activeTable.addEntry(hash, block);
  }

  /**
   * Sets each of {@code flags} to 0 or 1, and to 0 only if no block has its hash. The hashes must
   * be of request keys. Their cache misses overlap.
   */
  void flagListedHashes(long[] hashes, int hashCount, byte[] flags) {
    probed = true;
    long sum = 0;
    for (int index = 0; index < tables.size(); index++) {
      sum += isInSegmentFilter(index) ? 0 : tables.get(index).preloadHashes(hashes, hashCount);
    }
    for (int index = 0; index < segments.size(); index++) {
      sum += segments.get(index).preloadHashes(hashes, hashCount);
    }
    loadSink = sum;
    Arrays.fill(flags, 0, hashCount, (byte) 0);
    for (int index = 0; index < tables.size(); index++) {
      if (!isInSegmentFilter(index)) {
        tables.get(index).flagHashes(hashes, hashCount, flags);
      }
    }
    for (int index = 0; index < segments.size(); index++) {
      segments.get(index).flagHashes(hashes, hashCount, flags);
    }
  }

  /** Returns the filters of all entries so far, which are valid until the next call. */
  IndexFilters captureFilters() {
    probed = true;
    capturedTables.clear();
    for (int index = 0; index < tables.size(); index++) {
      if (!isInSegmentFilter(index)) {
        capturedTables.add(tables.get(index));
      }
    }
    return IndexFilters.captureFilters(capturedTables, segments);
  }

  /** See {@link Workers#renewLease}. */
  FileLease renewLease() {
    return workers.renewLease();
  }

  private boolean isInSegmentFilter(int tableIndex) {
    return tableIndex < fullTables.size() && fullTables.get(tableIndex).isInSegmentFilter();
  }

  /**
   * Returns false only if no block from {@code firstBlock} on has {@code hash}. Allocates nothing.
   */
  boolean mightContain(long hash, long firstBlock) {
    boolean found = false;
    for (int index = 0; index < segments.size(); index++) {
      IndexSegment segment = segments.get(index);
      found |= segment.mightContain(hash) && !segment.endsBefore(firstBlock);
    }
    for (int index = 0; index < tables.size(); index++) {
      found |= tables.get(index).containsHash(hash);
    }
    return found;
  }

  /** Passes the blocks that the in-memory tables list under {@code hash} to {@code blocks}. */
  void findRecentBlocks(long hash, LongConsumer blocks) {
    for (RecentTable table : tables) {
      table.findBlocks(hash, blocks);
    }
  }

  /**
   * Returns the segments that may list {@code hash} from {@code firstBlock} on, newest first. They
   * stay open for a task that is submitted to the lookup or the query worker at once.
   */
  List<IndexSegment> findSegments(long hash, long firstBlock) {
    return IndexSegment.selectSegments(segments, hash, firstBlock);
  }

  /**
   * Hands the active table to the writer and starts one for blocks from {@code nextBlock} on. The
   * caller has submitted all earlier blocks, so a segment only ever lists blocks that are in files.
   */
  void rotateTable(long nextBlock) {
    if (activeTableNumber % (1L << layout.tablesPerSegmentLog2()) == 0) {
      addSegment(new SegmentId(activeTableNumber, 0));
    }
    IndexSegment segment = segments.getLast();
    FullTable fullTable = new FullTable(activeTable);
    // Otherwise a slow disk would make every request probe all the tables that wait for it.
    if (probed && !fullTables.isEmpty()) {
      workers.runTask(
          workers.selectLookupWorker(0), () -> segment.addToFilterEarly(fullTable), () -> {});
    }
    probed = false;
    fullTables.add(fullTable);
    if (capturedTables.remove(spareTable)) {
      spareTable = null;
    }
    activeTable = spareTable == null ? new RecentTable(layout.idsPerTableLog2()) : spareTable;
    spareTable = null;
    activeTable.clear(nextBlock);
    unwrittenTableNumbers.add(activeTableNumber++);
    tables.add(activeTable);
    workers.runTask(
        workers.writer,
        () -> segment.appendTable(fullTable, nextBlock),
        () -> {
          spareTable = tables.removeFirst();
          fullTables.removeFirst();
          unwrittenTableNumbers.removeFirst();
          scheduleMerge();
        });
  }

  /**
   * As {@link #rotateTable}, but skips table numbers so that no merge spans two trading days. The
   * last segment then cannot grow, so its filters shrink.
   */
  void startDay(long firstBlock) {
    rotateTable(firstBlock);
    workers.runTask(workers.writer, segments.getLast()::shrinkFilters, () -> {});
    activeTableNumber =
        Math.ceilDiv(activeTableNumber, getTablesPerTopSegment()) * getTablesPerTopSegment();
  }

  /**
   * Drops the segments of the days that end at {@code endBlock}, whose tables must all be written,
   * and reports their files' names.
   */
  void dropSegmentsBefore(long endBlock, Consumer<List<String>> callback) {
    if (runningMerge != null && runningMerge.getInputs().getFirst().endsBefore(endBlock)) {
      runMergeTask(() -> {}, () -> dropSegmentsBefore(endBlock, callback));
      return;
    }
    List<IndexSegment> dropped =
        segments.stream().filter(segment -> segment.endsBefore(endBlock)).toList();
    segments.removeAll(dropped);
    retiredSegments.addAll(dropped);
    closeAfterQueuedTasks(dropped);
    callback.accept(dropped.stream().map(segment -> segment.getId().getFileName()).toList());
    scheduleMerge();
    workers.resumeApply();
  }

  /** Starts the oldest merge that is due, unless one is running. */
  void scheduleMerge() {
    int fanIn = 1 << layout.mergeFanInLog2();
    List<List<IndexSegment>> groups =
        IntStream.rangeClosed(0, segments.size() - fanIn)
            .mapToObj(index -> segments.subList(index, index + fanIn))
            .filter(this::isMergeable)
            .toList();
    backlogged = groups.size() > MAX_PENDING_MERGE_COUNT;
    if (runningMerge == null && !groups.isEmpty()) {
      runningMerge = new SegmentMerge(layout, groups.getFirst());
      continueMerge(runningMerge);
    }
  }

  CapturedSnapshot captureSnapshot() {
    long tableNumber = activeTableNumber;
    Consumer<ByteWriter> tableState = activeTable.captureState();
    List<IndexSegment> capturedSegments = List.copyOf(segments);
    List<String> obsolete = List.copyOf(obsoleteFileNames);
    obsoleteFileNames.clear();
    return state -> {
      state.writeVarLong(tableNumber);
      tableState.accept(state);
      return new CapturedSnapshot.Files(
          capturedSegments.stream().map(IndexSegment::syncFile).toList(), obsolete);
    };
  }

  /** Runs once all workers are idle. */
  void closeFiles() {
    segments.forEach(IndexSegment::closeFile);
    retiredSegments.forEach(IndexSegment::closeFile);
    if (runningMerge != null) {
      runningMerge.closeOutput();
    }
  }

  private IndexSegment addSegment(SegmentId id) {
    segments.add(new IndexSegment(directory, layout, shard, id, segmentVersion));
    return segments.getLast();
  }

  /** Closes {@code retired} once no queued search or snapshot can use them. */
  private void closeAfterQueuedTasks(List<IndexSegment> retired) {
    workers.awaitQueuedTasks(
        () ->
            workers.runTask(
                workers.writer,
                () -> retired.forEach(IndexSegment::closeFile),
                () -> retiredSegments.removeAll(retired)));
  }

  /** Returns a number that is equal for the segments that merges can combine. */
  private long getMergeRange(IndexSegment segment) {
    return segment.getId().firstTable() / getTablesPerTopSegment();
  }

  /** Returns the filter size of the largest merge that is due among the segments of one range. */
  private long estimateMergeBytes(List<IndexSegment> rangeSegments) {
    boolean canGrow =
        getMergeRange(rangeSegments.getFirst()) == activeTableNumber / getTablesPerTopSegment();
    int carryCount = canGrow ? 1 : 0;
    long mergeBytes = 0;
    for (int level = 0; level < layout.maxLevel(); level++) {
      int segmentCount = carryCount;
      for (IndexSegment segment : rangeSegments) {
        segmentCount += segment.getId().level() == level ? 1 : 0;
      }
      carryCount = segmentCount >= 1 << layout.mergeFanInLog2() ? 1 : 0;
      mergeBytes =
          carryCount == 1 ? IndexSegment.computeFilterBytes(layout, level + 1) : mergeBytes;
    }
    return mergeBytes;
  }

  private long getTablesPerTopSegment() {
    return 1L << layout.getTableCountLog2(layout.maxLevel());
  }

  /** Returns whether {@code tableNumber} is {@code expectedNumber} or can start a later day. */
  private boolean canFollow(long tableNumber, long expectedNumber) {
    return tableNumber == expectedNumber
        || (tableNumber > expectedNumber && tableNumber % getTablesPerTopSegment() == 0);
  }

  private boolean isMergeable(List<IndexSegment> group) {
    SegmentId first = group.getFirst().getId();
    long mergedTableCount = 1L << layout.getTableCountLog2(first.level() + 1);
    long writtenTableCount =
        Objects.requireNonNullElse(unwrittenTableNumbers.peekFirst(), activeTableNumber);
    return first.level() < layout.maxLevel()
        && first.firstTable() % mergedTableCount == 0
        && first.firstTable() + mergedTableCount <= writtenTableCount
        && group.getLast().getId().firstTable() < first.firstTable() + mergedTableCount
        && group.stream().allMatch(segment -> segment.getId().level() == first.level());
  }

  /** Waits for the writer's queue first, so that a slow disk serves blocks and snapshots before. */
  private void runMergeTask(Runnable task, Runnable onDone) {
    workers.runTask(
        workers.writer, () -> {}, () -> workers.runTask(workers.mergeWorker, task, onDone));
  }

  private void continueMerge(SegmentMerge merge) {
    if (!merge.isComplete()) {
      runMergeTask(merge::mergeNextSlice, () -> continueMerge(merge));
      return;
    }
    List<IndexSegment> inputs = merge.getInputs();
    segments.add(segments.indexOf(inputs.getFirst()), merge.getOutput());
    segments.removeAll(inputs);
    retiredSegments.addAll(inputs);
    inputs.forEach(input -> obsoleteFileNames.add(input.getId().getFileName()));
    closeAfterQueuedTasks(inputs);
    runningMerge = null;
    scheduleMerge();
    workers.resumeApply();
  }
}
