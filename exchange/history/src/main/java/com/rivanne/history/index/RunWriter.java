package com.rivanne.history.index;

import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.PacedAppender;
import java.util.Arrays;

/** Appends one {@link IndexRun} to a file. Not thread-safe. */
final class RunWriter {
  private static final int FLUSH_BYTES = 64 << 10;

  private final PacedAppender appender;
  private final IndexRun run;
  private final ByteWriter buffer = new ByteWriter();
  private long[] pageEntries = {};
  private int nextPage;

  RunWriter(
      PacedAppender appender, RunFormat format, long firstBlock, long endBlock, int pageCountLog2) {
    this.appender = appender;
    run = new IndexRun(format, firstBlock, endBlock, new int[(1 << pageCountLog2) + 1]);
    run.pageOffsets()[0] = Math.toIntExact(appender.getLength());
  }

  /** Writes the next of {@code sliceCount} equal hash ranges, which holds {@code sortedEntries}. */
  void writeSlice(EntryList sortedEntries, int sliceCount) {
    buffer.ensureWritable(
        Math.min(sortedEntries.getCount() * Long.BYTES, FLUSH_BYTES + FLUSH_BYTES / 8));
    int index = 0;
    for (int remaining = run.getPageCount() / sliceCount; remaining > 0; remaining--) {
      index = encodePage(sortedEntries, index);
      if (buffer.getLength() >= FLUSH_BYTES) {
        flushBuffer();
      }
    }
    if (index != sortedEntries.getCount()) {
      throw new IllegalStateException(
          "hash "
              + sortedEntries.getHash(index)
              + " is outside the slice that ends at page "
              + nextPage);
    }
    flushBuffer();
  }

  IndexRun finishRun() {
    if (nextPage != run.getPageCount()) {
      throw new IllegalStateException(
          "wrote " + nextPage + " pages, expected " + run.getPageCount());
    }
    run.writeTrailer(buffer);
    appendChecksum(0);
    flushBuffer();
    return run;
  }

  /** Encodes the next page from {@code firstIndex}, and returns the index after its last entry. */
  private int encodePage(EntryList entries, int firstIndex) {
    int blockBits = run.getBlockBits();
    long lowestHash = run.getLowestHash(nextPage);
    long endHash = run.getLowestHash(nextPage + 1);
    long previousEntry = -1;
    int count = 0;
    int index = firstIndex;
    for (; index < entries.getCount() && entries.getHash(index) < endHash; index++) {
      long entry =
          ((entries.getHash(index) - lowestHash) << blockBits)
              | (entries.getBlock(index) - run.firstBlock());
      if (entry < Math.max(0, previousEntry)) {
        break;
      }
      if (count == pageEntries.length) {
        pageEntries = Arrays.copyOf(pageEntries, 2 * count + 1);
      }
      pageEntries[count] = entry;
      count += entry == previousEntry ? 0 : 1;
      previousEntry = entry;
    }
    int pageStart = buffer.getLength();
    run.format().writePage(run, pageEntries, count, buffer);
    run.pageChecksums()[nextPage] = appendChecksum(pageStart);
    run.pageOffsets()[++nextPage] = Math.toIntExact(appender.getLength() + buffer.getLength());
    return index;
  }

  /** Appends and returns the checksum of the buffer's bytes from {@code start} on. */
  private int appendChecksum(int start) {
    int checksum =
        run.format()
            .computeChecksum(
                buffer.getArray(), start, buffer.getLength() - start, appender.getLength() + start);
    buffer.writeInt(checksum);
    return checksum;
  }

  private void flushBuffer() {
    appender.appendBytes(buffer.getArray(), 0, buffer.getLength());
    buffer.clear();
  }
}
