package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.matching.entry.RequestRowReader;
import com.rivanne.matching.entry.StreamAliases;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;

/**
 * The next few requests of a log entry, decoded together so that the cache misses of deciding them
 * can be taken ahead and in parallel. The shards of an event loop share one instance, which
 * therefore stays in the CPU cache. It holds nothing between calls of {@link ShardState}.
 */
public final class RecordWindow {
  // More than the misses that a core can have outstanding, and small enough for the L1 cache.
  public static final int CAPACITY = 96;

  private final RequestRecord[] records = new RequestRecord[CAPACITY];
  private final OrderRequest[] requests = new OrderRequest[CAPACITY];
  private final int[] offsets = new int[CAPACITY];
  private final int[] endOffsets = new int[CAPACITY];
  private final RequestRowReader rows = new RequestRowReader();
  private int count;

  public RecordWindow() {
    Arrays.setAll(records, _ -> new RequestRecord());
    Arrays.setAll(requests, index -> records[index].getRequest());
  }

  /** Replaces the content by the next records of {@code entry}; returns false if there are none. */
  boolean readRecords(ByteReader entry) {
    count = 0;
    appendRecords(entry, CAPACITY);
    return count > 0;
  }

  /** Adds up to {@code maxCount} records of {@code batch}, as far as they fit. */
  void appendRecords(ByteReader batch, int maxCount) {
    int endIndex = count + Math.min(maxCount, CAPACITY - count);
    int index = count;
    for (; index < endIndex && batch.hasRemaining(); index++) {
      offsets[index] = batch.getPosition();
      records[index].readFrom(batch);
      endOffsets[index] = batch.getPosition();
    }
    count = index;
  }

  /**
   * As {@link #appendRecords}, and returns their number.
   *
   * @param recordCount the number of records that remain in {@code batch}
   * @throws MalformedDataException without appending any; in the log, a record that cannot be
   *     decoded would stop every replica
   */
  int appendBatch(ByteReader batch, int recordCount, int maxCount) {
    int firstIndex = count;
    appendRecords(batch, maxCount);
    int readCount = count - firstIndex;
    if (batch.hasRemaining() ? readCount >= recordCount : readCount != recordCount) {
      count = firstIndex;
      throw new MalformedDataException(
          "batch has %d records and %d more bytes, expected %d records"
              .formatted(readCount, batch.getRemaining(), recordCount));
    }
    return readCount;
  }

  /** Keeps only the first {@code newCount} records. */
  void truncate(int newCount) {
    count = newCount;
  }

  /** Call before {@link #readRows} for an entry. */
  void startRows(ByteReader entry) {
    rows.startRows(entry);
  }

  /** As {@link #readRecords}, for an entry of rows. Those have no offsets. */
  boolean readRows(ByteReader entry, StreamAliases aliases) {
    count = rows.readRecords(entry, aliases, records);
    return count > 0;
  }

  int getCount() {
    return count;
  }

  RequestRecord getRecord(int index) {
    return records[index];
  }

  /** Returns an array whose first {@link #getCount} elements are valid. */
  RequestRecord[] getRecords() {
    return records;
  }

  /** Returns the position in its entry or batch at which a record starts. */
  int getOffset(int index) {
    return offsets[index];
  }

  /** Returns an array of {@link #getOffset}. */
  int[] getOffsets() {
    return offsets;
  }

  int getEndOffset(int index) {
    return endOffsets[index];
  }

  /** Returns an array whose first {@link #getCount} elements are valid. */
  OrderRequest[] getRequests() {
    return requests;
  }
}
