package com.rivanne.node.matching;

import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.PrefetchedRequests;
import com.rivanne.matching.EntryBuilder;
import com.rivanne.matching.EntryDraft;
import com.rivanne.matching.RequestFilter;
import com.rivanne.matching.StreamHolder;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Request records of one {@link GatewayChannel} that are not in a log entry yet: either its
 * batches, joined, or the records of one held stream. Owned by the shard's event loop.
 */
final class RecordQueue {
  // A prefetch further ahead would be outdated at admission: orders end meanwhile, and caches
  // evict. Each search that it missed would then hold the stream for an iteration of its own.
  private static final int MAX_PREFETCHED_COUNT = 4096;
  private static final int MAX_IDLE_CAPACITY_BYTES = 256 << 10;

  private final ByteReader reader = new ByteReader();
  // For each batch, the number of records and then of bytes that had been added at its end.
  private final LongArrayQueue batchEnds = new LongArrayQueue();
  private final PositionQueue positions = new PositionQueue();
  // Null unless this is the queue of a held stream.
  private @Nullable PrefetchedRequests prefetched;
  private GatewayChannel channel;
  private long streamId;
  private ByteWriter buffer = new ByteWriter();
  private long discardedByteCount;
  private int readOffset;
  // After the last of the prefetched records, unless that is before readOffset.
  private int prefetchOffset;
  private long searchDiscardCount;
  private long addedCount;
  private long removedCount;
  // The range of the builder's window that holds the first records.
  private int windowIndex;
  private int windowCount;
  private boolean blocked;
  // The index of the last record that had to wait, and its distance from the one before.
  private long blockedIndex;
  private long blockInterval;

  RecordQueue(GatewayChannel channel) {
    this.channel = channel;
  }

  /** Makes this empty queue that of a held stream, whose first record has to wait. */
  void assignStream(GatewayChannel newChannel, long newStreamId) {
    channel = newChannel;
    streamId = newStreamId;
    blocked = true;
    if (prefetched == null) {
      prefetched = new PrefetchedRequests();
    }
  }

  GatewayChannel getChannel() {
    return channel;
  }

  boolean isHeldStream() {
    return prefetched != null;
  }

  long getStreamId() {
    return streamId;
  }

  /** Whoever moves or holds a record removes its position. */
  PositionQueue getPositions() {
    return positions;
  }

  boolean isPastBatch(long batchNumber) {
    return isEmpty() || PositionQueue.getBatchNumber(positions.peekPosition()) > batchNumber;
  }

  boolean isEmpty() {
    return addedCount == removedCount;
  }

  int getRecordCount() {
    return (int) (addedCount - removedCount);
  }

  int getByteCount() {
    return buffer.getLength() - readOffset;
  }

  /** Returns whether the first record had to wait when it was last offered. */
  boolean isBlocked() {
    return blocked;
  }

  /** Returns whether the queue is blocked, and was so only a few records earlier. */
  boolean isBlockedOften() {
    return blocked && blockInterval < MAX_PREFETCHED_COUNT / 8;
  }

  void addBatch(RequestBatch batch, ByteReader records, long arrivalTimeNs) {
    int recordCount = batch.getRequestCount();
    buffer.writeBytes(records.getArray(), records.getPosition(), records.getRemaining());
    long firstPosition = PositionQueue.getFirstPosition(batch.getBatchNumber(), recordCount);
    positions.addRun(firstPosition, recordCount, arrivalTimeNs);
    addedCount += recordCount;
    batchEnds.addLong(addedCount);
    batchEnds.addLong(discardedByteCount + buffer.getLength());
  }

  /** Adds {@code record}, whose position is the first of {@code source}. */
  void addHeldRecord(RequestRecord record, PositionQueue source) {
    record.writeTo(buffer);
    source.movePositions(1, positions);
    addedCount++;
  }

  int getPrefetchedCount() {
    return prefetched == null ? 0 : prefetched.getCount();
  }

  /**
   * Appends the first records to the window of {@code builder}.
   *
   * @throws MalformedDataException without appending any
   */
  void readRecords(EntryBuilder builder) {
    // Many streams can be held, and most still have to wait. So decode no more than needed.
    int maxCount = blocked && isHeldStream() ? 1 : getRecordCount();
    reader.wrap(buffer.getArray(), readOffset, getByteCount());
    windowIndex = builder.getWindowCount();
    windowCount = builder.readRecords(reader, getRecordCount(), maxCount);
  }

  /**
   * Moves the records of {@link #readRecords} into the open entry, and returns their number. {@link
   * #finishMove} must follow.
   */
  int moveRecords(
      EntryBuilder builder, @Nullable RequestFilter filter, @Nullable StreamHolder holder) {
    int movedCount = builder.addWindowRecords(windowIndex, windowCount, prefetched, filter, holder);
    blocked = movedCount < windowCount;
    if (movedCount > 0) {
      readOffset = builder.getEndOffset(windowIndex + movedCount - 1);
    }
    removedCount += movedCount;
    if (blocked && removedCount > blockedIndex) {
      blockInterval = removedCount - blockedIndex;
      blockedIndex = removedCount;
    }
    return movedCount;
  }

  /** Frees the moved records, or throws MalformedDataException if a batch had a wrong count. */
  void finishMove(EntryBuilder builder, int movedCount) {
    while (!batchEnds.isEmpty() && batchEnds.elementLong() <= removedCount) {
      int lastIndex = windowIndex + movedCount - 1 - (int) (removedCount - batchEnds.removeLong());
      long excessBytes =
          batchEnds.removeLong() - discardedByteCount - builder.getEndOffset(lastIndex);
      if (excessBytes != 0) {
        throw new MalformedDataException(
            "batch ends " + excessBytes + " bytes after its last record, expected 0");
      }
    }
    if (readOffset >= getByteCount()) {
      discardReadBytes();
    }
  }

  /** Moves what is left of the first batch into {@code draft}, and returns its record count. */
  int moveBatch(EntryDraft draft, int source) {
    int recordCount = (int) (batchEnds.removeLong() - removedCount);
    // A batch with a wrong count may have been read beyond its end.
    int endOffset = (int) Math.max(readOffset, batchEnds.removeLong() - discardedByteCount);
    draft.addBatch(
        source, reader.wrap(buffer.getArray(), readOffset, endOffset - readOffset), recordCount);
    readOffset = endOffset;
    removedCount += recordCount;
    if (readOffset >= getByteCount()) {
      discardReadBytes();
    }
    return recordCount;
  }

  /**
   * Starts the searches of a held stream's records behind the one that waits, and returns how many
   * records it has decoded.
   */
  int prefetchRecords(EntryBuilder builder) {
    if (getRecordCount() == 1 || prefetched == null) {
      return 0;
    }
    // Otherwise each prefetched record would start its search only when it is the first.
    if (searchDiscardCount != builder.getSearchDiscardCount()) {
      searchDiscardCount = builder.getSearchDiscardCount();
      prefetched.clear();
      prefetchOffset = readOffset;
    }
    int offset = Math.max(readOffset, prefetchOffset);
    reader.wrap(buffer.getArray(), offset, buffer.getLength() - offset);
    int earlierCount = prefetched.getCount();
    builder.prefetchRecords(reader, prefetched, MAX_PREFETCHED_COUNT);
    prefetchOffset = reader.getPosition();
    return prefetched.getCount() - earlierCount;
  }

  void clear() {
    if (prefetched != null) {
      prefetched.clear();
    }
    batchEnds.clear();
    positions.clear();
    removedCount = addedCount;
    readOffset = buffer.getLength();
    discardReadBytes();
  }

  private void discardReadBytes() {
    int byteCount = getByteCount();
    if (byteCount > 0) {
      System.arraycopy(buffer.getArray(), readOffset, buffer.getArray(), 0, byteCount);
    }
    buffer.truncate(byteCount);
    discardedByteCount += readOffset;
    prefetchOffset = Math.max(0, prefetchOffset - readOffset);
    readOffset = 0;
    if (byteCount == 0 && buffer.getArray().length > MAX_IDLE_CAPACITY_BYTES) {
      buffer = new ByteWriter();
    }
  }
}
