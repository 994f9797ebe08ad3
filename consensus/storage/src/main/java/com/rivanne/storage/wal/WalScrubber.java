package com.rivanne.storage.wal;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.wal.SegmentReader.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a running log concurrently with its writer: first the live batches, and then the unused
 * blocks, because a log that ended just before an unreadable one would count as damaged. Used by
 * one worker at a time.
 *
 * <p>The unused blocks are those of the last segment and of the spares. After any damage, the
 * writer continues in a new segment, every group appends its unreleased entries again from memory,
 * and the earlier segments and the spares are deleted. That needs no peer, and the node keeps
 * voting. An unreadable spare is only deleted.
 */
final class WalScrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(WalScrubber.class);
  // A step ends with a whole batch.
  private static final int PREFETCH_MARGIN_BYTES = 128 << 10;

  private final SegmentFiles files;
  private final SegmentPool pool;
  private final LiveSegments liveSegments;
  private final BatchWriter batchWriter;
  private final Runnable requestReplacement;
  // The starts of the unused ranges that this pass has yet to read.
  private final Deque<LogTail> unusedRanges = new ArrayDeque<>();
  // The next batch to verify, or null outside that part of a pass.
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
    if (unusedRanges.isEmpty()) {
      scrubLiveBatches(maxBytes);
    }
    long remainingBytes = maxBytes;
    while (remainingBytes > 0 && !unusedRanges.isEmpty()) {
      remainingBytes -= scrubUnusedRange(unusedRanges.removeFirst(), remainingBytes);
    }
    return cursor == null && unusedRanges.isEmpty();
  }

  private void scrubLiveBatches(long maxBytes) {
    LogTail head = liveSegments.getFirstIntactBatch();
    LogTail tail = batchWriter.getTail();
    LogTail start = cursor;
    cursor = null;
    if (head == null) {
      return;
    }
    if (start == null || start.sequence() < head.sequence()) {
      start = head;
    }
    try {
      LogTail next = verifyBatches(start, tail, maxBytes);
      if (next.sequence() < tail.sequence()) {
        cursor = next;
      } else {
        unusedRanges.add(tail);
        pool.listSpares().forEach(spare -> unusedRanges.add(new LogTail(spare, 0, 0)));
      }
    } catch (CorruptDataException e) {
      // A segment that was released meanwhile may have been overwritten or deleted.
      if (head.equals(liveSegments.getFirstIntactBatch())) {
        reportDamage(e);
      }
    }
  }

  /** Returns the number of bytes read, and queues the rest of the range. */
  private long scrubUnusedRange(LogTail start, long maxBytes) {
    Segment segment = start.segment();
    try (SegmentReader reader = new SegmentReader(files, segment)) {
      long readBytes = reader.verifyBytesAreReadable(start.position(), maxBytes);
      if (readBytes == maxBytes) {
        unusedRanges.addFirst(new LogTail(segment, start.position() + readBytes, 0));
      }
      return readBytes;
    } catch (CorruptDataException e) {
      if (!pool.tryDeleteSpare(segment)
          && batchWriter.getTail().segment().number() == segment.number()) {
        reportDamage(e);
      }
      return 0;
    }
  }

  private void reportDamage(CorruptDataException cause) {
    LOGGER.warn("Rewriting the write-ahead log from memory: {}", cause.getMessage());
    unusedRanges.clear();
    requestReplacement.run();
  }

  /** Returns the location after the verified batches. */
  private LogTail verifyBatches(LogTail start, LogTail tail, long maxBytes) {
    LogTail next = start;
    long readBytes = 0;
    while (readBytes < maxBytes && next.sequence() < tail.sequence()) {
      try (SegmentReader reader = new SegmentReader(files, next.segment())) {
        reader.reloadRange(next.position(), maxBytes - readBytes + PREFETCH_MARGIN_BYTES);
        do {
          Batch batch = reader.readDurableBatch(next);
          readBytes += files.alignToBlock((long) BatchHeader.BYTES + batch.body().length);
          next = batch.next();
        } while (readBytes < maxBytes && next.position() > 0 && next.sequence() < tail.sequence());
        reader.evictFile();
      }
    }
    return next;
  }
}
