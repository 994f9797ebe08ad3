package com.rivanne.history;

import com.rivanne.codec.ByteReader;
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

  long estimateHeapBytes() {
    return cachedSpans.stream()
        .flatMap(span -> span.pages().stream())
        .mapToLong(page -> page.length)
        .sum();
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
    List<Span.Row> findCachedRows(int counter) {
      List<Span.Row> rows = new ArrayList<>();
      for (Span span : spansInMemory) {
        Span.Row row = findCachedRow(span, counter);
        if (row != null) {
          rows.add(row);
        }
      }
      return rows;
    }

    long getSpanNumber(long block) {
      return block / blocksPerSpan;
    }

    /**
     * Returns the counter's blocks in the first span by whose end its IDs had reached {@code id},
     * or null if there is none.
     *
     * @param probes has span numbers as its positions
     */
    Span.@Nullable Blocks findBlocks(
        int counter,
        ClientOrderId id,
        long firstSpan,
        long lastSpan,
        IdInterpolation probes,
        ReadMode mode) {
      Span.Blocks found = null;
      long lowSpan = firstSpan;
      long highSpan = lastSpan;
      while (lowSpan <= highSpan) {
        long probedSpan = probes.selectProbe(lowSpan, highSpan);
        Span.Row row = null;
        long span = probedSpan;
        for (; row == null && span <= highSpan; span++) {
          row = readRow(span * blocksPerSpan, counter, mode);
        }
        if (row == null) {
          highSpan = probedSpan - 1;
          continue;
        }
        probes.addSample(span - 1, row.highestId());
        int order = row.highestId().compareTo(id);
        if (order < 0) {
          lowSpan = span;
        } else {
          found = row.blocks();
          // The IDs of earlier spans are below this span's highest.
          highSpan = order == 0 ? lowSpan - 1 : probedSpan - 1;
        }
      }
      return found;
    }

    private Span.@Nullable Row readRow(long firstBlock, int counter, ReadMode mode) {
      for (Span span : spansInMemory) {
        if (span.firstBlock() == firstBlock) {
          return findCachedRow(span, counter);
        }
      }
      long key = getFirstKey(firstBlock) + Span.getPage(counter, getPageCount());
      try (BlockReader reader = blockLog.openReader(key, mode)) {
        Block page = reader.readNextBlock();
        // Cluster version 1 wrote no spans.
        if (page == null || page.key() > key) {
          return null;
        }
        if (page.key() < key) {
          throw new CorruptDataException(NAME, "page " + key + " is missing");
        }
        return Span.findRow(new ByteReader(page.payload()), getPageCount(), firstBlock, counter);
      }
    }

    private Span.@Nullable Row findCachedRow(Span span, int counter) {
      byte[] page = span.pages().get(Span.getPage(counter, getPageCount()));
      return Span.findRow(new ByteReader(page), getPageCount(), span.firstBlock(), counter);
    }
  }
}
