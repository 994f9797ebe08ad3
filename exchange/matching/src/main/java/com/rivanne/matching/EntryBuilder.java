package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.PrefetchedRequests;
import com.rivanne.history.ShardHistory;
import com.rivanne.history.VerdictWriter;
import com.rivanne.matching.RequestFilter.Decision;
import com.rivanne.matching.book.BookPreloader;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.matching.entry.RequestRowWriter;
import com.rivanne.protocol.OrderRequest;
import org.jspecify.annotations.Nullable;

/**
 * Builds a leader's entries of requests, each request with the verdict of duplicate detection. No
 * other entry of requests may be applied from its first request on, and its own must be applied in
 * order. Owned by the shard's event loop, and discarded when the shard leaves it.
 */
public final class EntryBuilder {
  private final ShardHistory history;
  private final Markets markets;
  private final BookPreloader bookPreloader;
  private final RecordWindow window;
  private final VerdictWriter verdicts;
  private final RequestRowWriter rows;
  private final ByteWriter takenEntry = new ByteWriter();
  private final ShardComponents shard;
  private int windowEndOffset;
  private int recordByteCount;

  EntryBuilder(
      ShardComponents shard,
      BookPreloader bookPreloader,
      RecordWindow window,
      long hashSeed,
      Runnable searchListener) {
    this.shard = shard;
    history = shard.history;
    markets = shard.markets;
    this.bookPreloader = bookPreloader;
    this.window = window;
    rows = new RequestRowWriter(hashSeed);
    verdicts = history.getRequests().createVerdictWriter(searchListener, this::isOriginalLive);
  }

  public boolean isEmpty() {
    return rows.isEmpty();
  }

  /** Returns the size of the open entry's verdicts, and of its records as they were offered. */
  public int getLength() {
    return recordByteCount + verdicts.getLength();
  }

  /**
   * Adds records up to the first that has to wait for a search or for an entry to be applied, and
   * leaves {@code batch} at that one. One call adds at most {@link RecordWindow#CAPACITY}.
   *
   * @param recordCount the number of records that remain in {@code batch}
   * @param prefetched the first of these records, as far as they have been prefetched
   * @return the number of added records
   * @throws MalformedDataException without adding any; in the log, a record that cannot be decoded
   *     would stop every replica
   */
  public int addRecords(ByteReader batch, int recordCount, PrefetchedRequests prefetched) {
    return addRecords(batch, recordCount, prefetched, null, null);
  }

  /**
   * As above, but passes the records that have to wait to {@code holder}, and continues. The result
   * includes those, and the ones that {@code filter} has skipped.
   *
   * @param prefetched must be empty if there is a {@code holder}
   */
  public int addRecords(
      ByteReader batch,
      int recordCount,
      PrefetchedRequests prefetched,
      @Nullable RequestFilter filter,
      @Nullable StreamHolder holder) {
    if (shard.getRules().hasVerdictReferences()) {
      verdicts.enableReferences();
    }
    readWindow(batch, prefetched.getCount());
    int windowCount = window.getCount();
    if (batch.hasRemaining() ? windowCount >= recordCount : windowCount != recordCount) {
      throw new MalformedDataException(
          "batch has %d records and %d more bytes, expected %d records"
              .formatted(windowCount, batch.getRemaining(), recordCount));
    }
    for (int index = 0; index < windowCount; index++) {
      RequestRecord record = window.getRecord(index);
      OrderRequest request = record.getRequest();
      Decision decision = Decision.LOG;
      if (holder != null && holder.isHeld(record.getStreamId())) {
        decision = Decision.HOLD;
      } else if (filter != null) {
        decision = filter.filterRequest(index, request, verdicts.isOwnIdInFlight(index));
      }
      if (decision == Decision.LOG && verdicts.addRequest(index, request, prefetched)) {
        rows.addRecord(record);
        recordByteCount += getEndOffset(index) - window.getOffset(index);
      } else if (decision == Decision.SKIP) {
        verdicts.skipRequest(index, prefetched);
      } else if (decision != Decision.WAIT && holder != null) {
        holder.holdRecord(index, record);
      } else {
        batch.setPosition(window.getOffset(index));
        return index;
      }
    }
    return windowCount;
  }

  /** Returns the position after one of the records that {@link #addRecords} has just added. */
  public int getEndOffset(int index) {
    return index + 1 < window.getCount() ? window.getOffset(index + 1) : windowEndOffset;
  }

  /**
   * Starts the searches that {@link #addRecords} will probably need for the next records of {@code
   * batch}, until enough are queued or {@code prefetched} has {@code maxCount} records.
   */
  public void prefetchRecords(ByteReader batch, PrefetchedRequests prefetched, int maxCount) {
    while (batch.hasRemaining() && verdicts.canPrefetch() && prefetched.getCount() < maxCount) {
      readWindow(batch, 0);
      for (int index = 0; index < window.getCount(); index++) {
        OrderRequest request = window.getRequests()[index];
        verdicts.prefetchRequest(index, request, prefetched);
      }
    }
    verdicts.startPrefetches();
  }

  /** Returns a count that rises whenever all prefetched records have lost their searches. */
  public long getSearchDiscardCount() {
    return verdicts.getSearchDiscardCount();
  }

  /** Call after dropping records that have been offered or prefetched, but not added. */
  public void discardSearches() {
    verdicts.discardPrefetches();
  }

  /**
   * Returns the open entry in a buffer that the next call overwrites, and starts the next entry.
   * See {@link ShardEntries#encodeRequests}.
   */
  public ByteWriter takeEntry(long fillEpoch, boolean diskFull, long timeUs) {
    takenEntry.clear();
    ShardEntries.writeResolvedRequests(takenEntry, verdicts, rows, fillEpoch, diskFull, timeUs);
    recordByteCount = 0;
    return takenEntry;
  }

  /** Notes that the oldest result of {@link #takeEntry} has been applied. */
  public void onEntryApplied() {
    verdicts.onEntryApplied(history.getTimeUs());
  }

  private void readWindow(ByteReader batch, int prefetchedCount) {
    window.readRecords(batch);
    windowEndOffset = batch.getPosition();
    rows.preloadAliases(window.getRecords(), window.getCount());
    verdicts.startWindow(window.getRequests(), window.getCount());
    if (prefetchedCount < window.getCount()) {
      bookPreloader.preloadNamedOrders(window.getRequests(), window.getCount());
    }
  }

  private boolean isOriginalLive(OrderRequest request) {
    return markets.findOriginalOrder(request) != OrderStore.NONE;
  }
}
