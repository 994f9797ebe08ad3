package com.rivanne.history.index;

import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.Checksums;
import com.rivanne.storage.PacedAppender;

/** Appends one {@link IndexRun} to a file. Not thread-safe. */
final class RunWriter {
  private static final int FLUSH_BYTES = 64 << 10;

  private final PacedAppender appender;
  private final IndexRun run;
  private final ByteWriter buffer = new ByteWriter();
  private int nextPage;

  RunWriter(PacedAppender appender, long firstBlock, long endBlock, int pageCountLog2) {
    this.appender = appender;
    run = new IndexRun(firstBlock, endBlock, new int[(1 << pageCountLog2) + 1]);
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
    Checksums.appendChecksum(buffer);
    flushBuffer();
    return run;
  }

  /** Encodes the next page from {@code firstIndex}, and returns the index after its last entry. */
  private int encodePage(EntryList entries, int firstIndex) {
    int pageStart = buffer.getLength();
    int blockBits = run.getBlockBits();
    long previousHash = run.getLowestHash(nextPage);
    int index = firstIndex;
    long endHash = run.getLowestHash(nextPage + 1);
    for (; index < entries.getCount(); index++) {
      long hash = entries.getHash(index);
      if (hash >= endHash || hash < previousHash) {
        break;
      }
      long block = entries.getBlock(index);
      if (index > firstIndex && hash == previousHash && block == entries.getBlock(index - 1)) {
        continue;
      }
      buffer.writeVarLong(((hash - previousHash) << blockBits) | (block - run.firstBlock()));
      previousHash = hash;
    }
    run.pageChecksums()[nextPage] =
        Checksums.computeChecksum(buffer.getArray(), pageStart, buffer.getLength() - pageStart);
    buffer.writeInt(run.pageChecksums()[nextPage]);
    run.pageOffsets()[++nextPage] = Math.toIntExact(appender.getLength() + buffer.getLength());
    return index;
  }

  private void flushBuffer() {
    appender.appendBytes(buffer.getArray(), 0, buffer.getLength());
    buffer.clear();
  }
}
