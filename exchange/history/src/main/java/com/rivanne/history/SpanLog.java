package com.rivanne.history;

import com.rivanne.history.layout.HistoryLayout;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.storage.Block;
import com.rivanne.storage.BlockLog;
import com.rivanne.storage.BlockReader;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.ReadMode;
import com.rivanne.storage.RetainedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's complete {@link Span}s: one block of a {@link BlockLog} for each page. The last span
 * and any unwritten ones are also in memory. Owned by the shard's event loop.
 */
final class SpanLog {
  static final String NAME = "spans";

  private final Workers workers;
  private final BlockLog blockLog;
  private final int blocksPerSpan;
  // Immutable and oldest first.
  private List<Span> cachedSpans = List.of();
  private long dayFirstBlock;

  SpanLog(HistoryLayout layout, Workers workers, Directory directory) {
    this.workers = workers;
    blockLog = BlockLog.open(directory, NAME, layout.maxLogFileBytes());
    blockLog.enableReaderPool();
    blocksPerSpan = Math.clamp((1L << layout.idsPerTableLog2()) / 4, 1, Span.MAX_BLOCK_COUNT);
  }

  int getBlocksPerSpan() {
    return blocksPerSpan;
  }

  int getPageCount() {
    return Math.max(1, Integer.highestOneBit(blocksPerSpan) / 2);
  }

  /** Makes the span of {@code firstBlock} start a file, so that earlier days can be dropped. */
  void startDay(long firstBlock) {
    dayFirstBlock = firstBlock;
  }

  void appendSpan(Span span) {
    cachedSpans = Stream.concat(cachedSpans.stream(), Stream.of(span)).toList();
    long dayFirstKey = getFirstKey(dayFirstBlock);
    workers.runTask(
        workers.writer,
        () -> writeSpan(span, dayFirstKey),
        () -> cachedSpans = cachedSpans.stream().dropWhile(old -> isBefore(old, span)).toList());
  }

  /** Drops the files of the days that end at {@code endBlock}, and reports their names. */
  void dropFilesBefore(long endBlock, Consumer<List<String>> callback) {
    List<String> fileNames = new ArrayList<>();
    workers.runTask(
        workers.writer,
        () -> fileNames.addAll(blockLog.dropFilesBefore(getFirstKey(endBlock))),
        () -> callback.accept(fileNames));
  }

  View captureView() {
    return new View(cachedSpans);
  }

  /** Runs on the writer. */
  List<RetainedFile> syncFiles() {
    return blockLog.syncFiles();
  }

  /** Runs once all workers are idle. */
  void closeFiles() {
    blockLog.close();
  }

  private static boolean isBefore(Span first, Span second) {
    return first.firstBlock() < second.firstBlock();
  }

  private long getFirstKey(long block) {
    return block / blocksPerSpan * getPageCount();
  }

  private void writeSpan(Span span, long dayFirstKey) {
    long key = getFirstKey(span.firstBlock());
    blockLog.appendBlocks(key, span.pages(), /* startsFile= */ key == dayFirstKey);
  }

  /** The spans that were complete at its capture. Any thread may read them. */
  final class View {
    private final List<Span> spansInMemory;

    private View(List<Span> spansInMemory) {
      this.spansInMemory = spansInMemory;
    }

    /** Returns the counter's rows in the spans that are in memory, oldest first. */
    List<Span.Row> findCachedRows(int counter, ClientOrderId id) {
      List<Span.Row> rows = new ArrayList<>();
      for (Span span : spansInMemory) {
        Span.Row row = findCachedRow(span, counter, id);
        if (row != null) {
          rows.add(row);
        }
      }
      return rows;
    }

    /**
     * Returns the counter's blocks in the first span by whose end its IDs had reached {@code id},
     * or null if there is none.
     *
     * @param firstBlock a block of the first span to consider
     * @param lastBlock a block of the last span to consider
     */
    Span.@Nullable Blocks findBlocks(
        int counter, ClientOrderId id, long firstBlock, long lastBlock, ReadMode mode) {
      Span.Blocks found = null;
      long lowSpan = firstBlock / blocksPerSpan;
      long highSpan = lastBlock / blocksPerSpan;
      try (BlockReader reader = blockLog.openReader(getFirstKey(lastBlock), mode)) {
        while (lowSpan <= highSpan) {
          long middleSpan = (lowSpan + highSpan) >>> 1;
          Span.Row row = null;
          long span = middleSpan;
          for (; row == null && span <= highSpan; span++) {
            row = readRow(reader, span * blocksPerSpan, counter, id);
          }
          if (row != null && !row.reachesId()) {
            lowSpan = span;
          } else {
            found = row == null ? found : row.blocks();
            highSpan = middleSpan - 1;
          }
        }
      }
      return found;
    }

    private Span.@Nullable Row readRow(
        BlockReader reader, long firstBlock, int counter, ClientOrderId id) {
      for (Span span : spansInMemory) {
        if (span.firstBlock() == firstBlock) {
          return findCachedRow(span, counter, id);
        }
      }
      long key = getFirstKey(firstBlock) + Span.getPage(counter, getPageCount());
      reader.seekToKey(key);
      Block page = reader.readNextBlock();
      // Cluster version 1 wrote no spans.
      if (page == null || page.key() > key) {
        return null;
      }
      if (page.key() < key) {
        throw new CorruptDataException(NAME, "page " + key + " is missing");
      }
      return Span.findRow(page.payload(), getPageCount(), firstBlock, counter, id);
    }

    private Span.@Nullable Row findCachedRow(Span span, int counter, ClientOrderId id) {
      byte[] page = span.pages().get(Span.getPage(counter, getPageCount()));
      return Span.findRow(page, getPageCount(), span.firstBlock(), counter, id);
    }
  }
}
