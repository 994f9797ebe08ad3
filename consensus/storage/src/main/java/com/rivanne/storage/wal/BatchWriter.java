package com.rivanne.storage.wal;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.Checksums;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes records into batches and writes each with one write-through write. Batches are padded to
 * whole blocks, so no write touches a block with live data. Owned by the log's writer.
 *
 * <p>A batch takes no further submission once it holds 4 MiB. A failed write stops the node, after
 * an attempt to erase the header of its batch.
 */
final class BatchWriter implements AutoCloseable {
  // A batch names the file of its successor, so the roll is decided before that batch's size is
  // known: a segment ends once less than this fraction of it is left.
  private static final int HEADROOM_DIVISOR = 16;

  private final SegmentFiles files;
  private final SegmentPool pool;
  private final LiveSegments liveSegments;
  private final ByteWriter body = new ByteWriter();
  private final ByteWriter batch = new ByteWriter();
  private final ByteReader recordReader = new ByteReader();
  private volatile LogTail tail;
  private boolean mustEndSegment;
  private StorageFile file;
  private LongConsumer syncListener = _ -> {};

  BatchWriter(
      SegmentFiles files,
      SegmentPool pool,
      LiveSegments liveSegments,
      @Nullable LogTail recoveredTail) {
    this.files = files;
    this.pool = pool;
    this.liveSegments = liveSegments;
    this.tail =
        recoveredTail != null
            ? recoveredTail
            : new LogTail(pool.takeSegment(), 0, LogTail.FIRST_SEQUENCE);
    this.file = files.openForWriting(tail.segment());
    pool.replenishSpares(liveSegments.estimateGrowthBytes());
  }

  /** Returns the location after the durable batches. Thread-safe. */
  LogTail getTail() {
    return tail;
  }

  /** {@code listener} gets the sequence number of each further batch once that is durable. */
  void setSyncListener(LongConsumer listener) {
    syncListener = listener;
  }

  int getBatchBytes() {
    return body.getLength();
  }

  /** Copies encoded {@link WalRecord}s into the batch. */
  void addRecords(ByteWriter records) {
    if (body.isEmpty() && !records.isEmpty()) {
      startBatch();
    }
    body.writeBytes(records);
    recordReader.wrap(records.getArray(), 0, records.getLength());
    while (recordReader.hasRemaining()) {
      WalRecord.applyNextRecord(recordReader, liveSegments);
    }
  }

  /** Makes the added records durable, and then recycles the segments that they released. */
  void commitBatch() {
    if (!body.isEmpty()) {
      writeBatch(liveSegments.removeUnpinnedSegments());
    }
  }

  /**
   * Continues in a new segment, which starts with the retained records. The earlier ones are
   * deleted once their groups have rewritten their entries. No records may have been added since
   * the last commit.
   */
  void replaceSegments() {
    startBatch();
    liveSegments.markSegmentsDamaged().forEach(pool::markDamaged);
    pool.listSpares().forEach(pool::tryDeleteSpare);
    mustEndSegment = true;
    writeBatch(List.of());
    mustEndSegment = false;
    startBatch();
    writeBatch(liveSegments.removeUnpinnedSegments());
  }

  private void writeBatch(List<Segment> releasedSegments) {
    BatchLayout layout = BatchLayout.forSegment(tail.segment(), files.getBlockBytes());
    LogTail nextTail = chooseNextTail(layout.computeBatchBytes(body.getLength()));
    batch.clear();
    new BatchHeader(
            tail.sequence(),
            liveSegments.getFirstSequence(),
            nextTail.segment(),
            body.getLength(),
            Checksums.computeChecksum(body.getArray(), 0, body.getLength()))
        .writeTo(batch, tail.segment());
    layout.writeBody(batch, body, tail.sequence());
    try {
      file.write(tail.position(), batch.getArray(), 0, batch.getLength());
    } catch (StorageException e) {
      eraseFailedBatch(e);
      throw e;
    }
    syncListener.accept(tail.sequence());
    body.clear();

    for (Segment segment : releasedSegments) {
      pool.recycleSegment(segment, liveSegments.getTotalBytes());
    }
    tail = nextTail;
    if (tail.position() == 0) {
      file.close();
      file = files.openForWriting(tail.segment());
      pool.replenishSpares(liveSegments.estimateGrowthBytes());
    }
  }

  @Override
  public void close() {
    file.close();
  }

  /**
   * After a failed sync the page cache can keep a batch readable that no later sync stores. Without
   * its header, the next process cannot take it for durable and continue the log after a hole.
   */
  private void eraseFailedBatch(StorageException failure) {
    try {
      file.write(tail.position(), new byte[files.getBlockBytes()], 0, files.getBlockBytes());
    } catch (StorageException e) {
      failure.addSuppressed(e);
    }
  }

  private void startBatch() {
    if (tail.position() == 0) {
      liveSegments.addSegment(tail.segment(), tail.sequence());
    }
    if (tail.segment().isLegacy()) {
      // An empty batch ends the legacy segment and names its successor.
      writeBatch(List.of());
      startBatch();
    } else if (tail.position() == 0) {
      liveSegments.getRetainedRecords().forEach(record -> record.writeTo(body));
    }
  }

  private LogTail chooseNextTail(long batchBytes) {
    long endPosition = tail.position() + batchBytes;
    long segmentLength = tail.segment().length();
    boolean hasSpace = segmentLength - endPosition > segmentLength / HEADROOM_DIVISOR;
    return hasSpace && !mustEndSegment && !tail.segment().isLegacy()
        ? new LogTail(tail.segment(), endPosition, tail.sequence() + 1)
        : new LogTail(pool.takeSegment(), 0, tail.sequence() + 1);
  }
}
