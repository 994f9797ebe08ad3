package com.rivanne.node.matching;

import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.PrefetchedRequests;
import com.rivanne.matching.EntryBuilder;
import com.rivanne.matching.RecordWindow;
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
  private final PrefetchedRequests prefetched = new PrefetchedRequests();
  // For each batch or held record, the number of records and of bytes that had been added at its
  // end.
  private final LongArrayQueue endCounts = new LongArrayQueue();
  private final LongArrayQueue endOffsets = new LongArrayQueue();
  private final PositionQueue positions = new PositionQueue();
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
  }

  GatewayChannel getChannel() {
    return channel;
  }

  boolean isHeldStream() {
    return channel.getRecords() != this;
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
    countRecords(recordCount);
  }

  /** Adds {@code record}, whose position is the first of {@code source}. */
  void addHeldRecord(RequestRecord record, PositionQueue source) {
    record.writeTo(buffer);
    source.movePositions(1, positions);
    countRecords(1);
  }

  /**
   * Moves up to one window of records into the open entry, and returns their number. {@link
   * #finishMove} must follow.
   *
   * @throws MalformedDataException without moving any
   */
  int moveRecords(
      EntryBuilder builder, @Nullable RequestFilter filter, @Nullable StreamHolder holder) {
    // Many streams can be held, and most still have to wait. So decode no more than needed.
    boolean offersOnlyFirst = blocked && isHeldStream();
    int offeredCount = offersOnlyFirst ? 1 : getRecordCount();
    int endOffset =
        offersOnlyFirst
            ? (int) (endOffsets.elementLong() - discardedByteCount)
            : buffer.getLength();
    reader.wrap(buffer.getArray(), readOffset, endOffset - readOffset);
    int movedCount = builder.addRecords(reader, offeredCount, prefetched, filter, holder);
    blocked = movedCount < Math.min(offeredCount, RecordWindow.CAPACITY);
    readOffset = reader.getPosition();
    removedCount += movedCount;
    if (blocked && removedCount > blockedIndex) {
      blockInterval = removedCount - blockedIndex;
      blockedIndex = removedCount;
    }
    return movedCount;
  }

  /** Frees the moved records, or throws MalformedDataException if a batch had a wrong count. */
  void finishMove(EntryBuilder builder, int movedCount) {
    while (!endCounts.isEmpty() && endCounts.elementLong() <= removedCount) {
      int lastIndex = movedCount - 1 - (int) (removedCount - endCounts.removeLong());
      long excessBytes =
          endOffsets.removeLong() - discardedByteCount - builder.getEndOffset(lastIndex);
      if (excessBytes != 0) {
        throw new MalformedDataException(
            "batch ends " + excessBytes + " bytes after its last record, expected 0");
      }
    }
    if (readOffset >= getByteCount()) {
      discardReadBytes();
    }
  }

  /** Starts the searches of a held stream's records behind the one that waits. */
  void prefetchRecords(EntryBuilder builder) {
    if (getRecordCount() == 1 || !isHeldStream()) {
      return;
    }
    // Otherwise each prefetched record would start its search only when it is the first.
    if (searchDiscardCount != builder.getSearchDiscardCount()) {
      searchDiscardCount = builder.getSearchDiscardCount();
      prefetched.clear();
      prefetchOffset = readOffset;
    }
    int offset = Math.max(readOffset, prefetchOffset);
    reader.wrap(buffer.getArray(), offset, buffer.getLength() - offset);
    builder.prefetchRecords(reader, prefetched, MAX_PREFETCHED_COUNT);
    prefetchOffset = reader.getPosition();
  }

  void clear() {
    prefetched.clear();
    endCounts.clear();
    endOffsets.clear();
    positions.clear();
    removedCount = addedCount;
    readOffset = buffer.getLength();
    discardReadBytes();
  }

  private void countRecords(int recordCount) {
    addedCount += recordCount;
    endCounts.addLong(addedCount);
    endOffsets.addLong(discardedByteCount + buffer.getLength());
  }

  private void discardReadBytes() {
    int byteCount = getByteCount();
    System.arraycopy(buffer.getArray(), readOffset, buffer.getArray(), 0, byteCount);
    buffer.truncate(byteCount);
    discardedByteCount += readOffset;
    prefetchOffset = Math.max(0, prefetchOffset - readOffset);
    readOffset = 0;
    if (byteCount == 0 && buffer.getArray().length > MAX_IDLE_CAPACITY_BYTES) {
      buffer = new ByteWriter();
    }
  }
}
