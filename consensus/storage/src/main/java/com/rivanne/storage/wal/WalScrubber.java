package com.rivanne.storage.wal;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.wal.SegmentReader.Batch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats on a running log the reads that its recovery would need, concurrently with the writer.
 * Used by one worker at a time.
 */
final class WalScrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(WalScrubber.class);

  private final SegmentFiles files;
  private final SegmentPool pool;
  private final LiveSegments liveSegments;
  private final BatchWriter batchWriter;
  private final Runnable requestReplacement;
  // The next batch to verify, or null between two passes.
  private @Nullable LogTail cursor;

  WalScrubber(
      SegmentFiles files,
      SegmentPool pool,
      LiveSegments liveSegments,
      BatchWriter batchWriter,
      Runnable requestReplacement) {
    this.files = files;
    this.pool = pool;
    this.liveSegments = liveSegments;
    this.batchWriter = batchWriter;
    this.requestReplacement = requestReplacement;
  }

  /** Implements {@link WriteAheadLog#scrubNextBatches}. */
  boolean scrubNextBatches(long maxBytes) {
    LogTail head = liveSegments.getFirstIntactBatch();
    LogTail tail = batchWriter.getTail();
    if (head == null) {
      return true;
    }
    LogTail start = cursor == null || cursor.sequence() < head.sequence() ? head : cursor;
    cursor = null;
    try {
      cursor = verifyBatches(start, tail, maxBytes);
    } catch (CorruptDataException e) {
      // A segment that was released meanwhile may have been overwritten or deleted.
      if (head.equals(liveSegments.getFirstIntactBatch())) {
        LOGGER.warn("Rewriting the write-ahead log from memory: {}", e.getMessage());
        requestReplacement.run();
      }
    }
    if (cursor == null) {
      pool.deleteDamagedSpares();
    }
    return cursor == null;
  }

  /** Returns the next batch to verify, or null if the log is intact through {@code tail}. */
  private @Nullable LogTail verifyBatches(LogTail start, LogTail tail, long maxBytes) {
    LogTail next = start;
    long readBytes = 0;
    while (readBytes < maxBytes) {
      try (SegmentReader reader = new SegmentReader(files, next.segment())) {
        reader.evictFile();
        try {
          do {
            if (next.sequence() >= tail.sequence()) {
              reader.verifyHeaderIsReadable(next.position());
              return null;
            }
            Batch batch = reader.readDurableBatch(next);
            readBytes += files.alignToBlock((long) BatchHeader.BYTES + batch.body().length);
            next = batch.next();
          } while (readBytes < maxBytes && next.position() > 0);
        } finally {
          reader.evictFile();
        }
      }
    }
    return next;
  }
}
