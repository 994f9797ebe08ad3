package com.rivanne.node.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.PrefetchedRequests;
import com.rivanne.matching.EntryBuilder;
import com.rivanne.matching.RecordWindow;
import com.rivanne.matching.RequestFilter;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The request records of one {@link GatewayChannel} that are not in a log entry yet, with those of
 * consecutive batches joined. Owned by the shard's event loop.
 */
final class RecordQueue {
  // A prefetch further ahead would be outdated at admission: orders end meanwhile, and caches
  // evict. Each search that it missed would then hold the channel for an iteration of its own.
  private static final int MAX_PREFETCHED_COUNT = 4096;
  private static final int MAX_IDLE_CAPACITY_BYTES = 256 << 10;

  private final ByteReader reader = new ByteReader();
  private final PrefetchedRequests prefetched = new PrefetchedRequests();
  // For each batch, the number of records and then of bytes that had been added at its end.
  private final LongArrayQueue batchEnds = new LongArrayQueue();
  private ByteWriter buffer = new ByteWriter();
  private long discardedByteCount;
  private int readOffset;
  // After the last of the prefetched records, unless that is before readOffset.
  private int prefetchOffset;
  private long searchDiscardCount;
  private long addedCount;
  private long removedCount;
  private long confirmedCount;
  private boolean blocked;
  // The index of the last record that had to wait, and its distance from the one before.
  private long blockedIndex;
  private long blockInterval;

  boolean isEmpty() {
    return addedCount == removedCount;
  }

  int getRecordCount() {
    return (int) (addedCount - removedCount);
  }

  /**
   * Notes that a majority has confirmed the leadership since the first {@code count} records
   * arrived.
   */
  void setConfirmedCount(long count) {
    confirmedCount = count;
  }

  /** Returns the number of records that have ever arrived. */
  long getAddedCount() {
    return addedCount;
  }

  /**
   * Returns how many of the first queued records {@link #setConfirmedCount} covers, or less than 1.
   */
  long getQueuedConfirmedCount() {
    return confirmedCount - removedCount;
  }

  int getByteCount() {
    return buffer.getLength() - readOffset;
  }

  /** Returns whether the first record waits for a search, or for an entry to be applied. */
  boolean isBlocked() {
    return blocked;
  }

  /** Returns whether the queue is blocked, and was so only a few records earlier. */
  boolean isBlockedOften() {
    return blocked && blockInterval < MAX_PREFETCHED_COUNT / 8;
  }

  void unblock() {
    blocked = false;
  }

  void addBatch(ByteReader records, int recordCount) {
    buffer.writeBytes(records.getArray(), records.getPosition(), records.getRemaining());
    addedCount += recordCount;
    batchEnds.addLong(addedCount);
    batchEnds.addLong(discardedByteCount + buffer.getLength());
  }

  /**
   * Moves up to one window of records into the open entry, and returns their number. {@link
   * #finishMove} must follow.
   *
   * @throws MalformedDataException without moving any
   */
  int moveRecords(EntryBuilder builder, @Nullable RequestFilter filter) {
    reader.wrap(buffer.getArray(), readOffset, getByteCount());
    int movedCount = builder.addRecords(reader, getRecordCount(), prefetched, filter);
    blocked = movedCount < Math.min(getRecordCount(), RecordWindow.CAPACITY);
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
    while (!batchEnds.isEmpty() && batchEnds.elementLong() <= removedCount) {
      int lastIndex = movedCount - 1 - (int) (removedCount - batchEnds.removeLong());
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

  /** Starts the searches of the records behind one that waits. */
  void prefetchRecords(EntryBuilder builder) {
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
    batchEnds.clear();
    removedCount = addedCount;
    readOffset = buffer.getLength();
    discardReadBytes();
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
