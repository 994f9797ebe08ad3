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
 *
 * <p>A batch has too few requests for their cache misses to overlap, so a window can span several:
 * call {@link #clearWindow}, {@link #readRecords} for each batch, {@link #startWindow}, and {@link
 * #addWindowRecords} for each batch. No shard of the loop may apply an entry in between.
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
  private final PrefetchedRequests nonePrefetched = new PrefetchedRequests();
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
   * Adds one window of the records of {@code batch} as {@link #addWindowRecords} does, and leaves
   * {@code batch} after the last added one. See {@link #readRecords}.
   */
  public int addRecords(ByteReader batch, int recordCount, PrefetchedRequests prefetched) {
    clearWindow();
    int readCount = readRecords(batch, recordCount, recordCount);
    startWindow(prefetched.getCount());
    int addedCount = addWindowRecords(0, readCount, prefetched, null, null);
    if (addedCount < readCount) {
      batch.setPosition(window.getOffset(addedCount));
    }
    return addedCount;
  }

  public void clearWindow() {
    window.truncate(0);
  }

  /** Returns the number of records in the window. */
  public int getWindowCount() {
    return window.getCount();
  }

  /**
   * Appends up to {@code maxCount} records to the window, as far as {@link RecordWindow#CAPACITY}
   * allows, and returns their number.
   *
   * @param recordCount the number of records that remain in {@code batch}
   * @throws MalformedDataException without appending any; in the log, a record that cannot be
   *     decoded would stop every replica
   */
  public int readRecords(ByteReader batch, int recordCount, int maxCount) {
    int firstIndex = window.getCount();
    window.appendRecords(batch, maxCount);
    int readCount = window.getCount() - firstIndex;
    if (batch.hasRemaining() ? readCount >= recordCount : readCount != recordCount) {
      window.truncate(firstIndex);
      throw new MalformedDataException(
          "batch has %d records and %d more bytes, expected %d records"
              .formatted(readCount, batch.getRemaining(), recordCount));
    }
    return readCount;
  }

  /** Prepares the lookups of the window, whose first {@code prefetchedCount} are prefetched. */
  public void startWindow(int prefetchedCount) {
    if (shard.getRules().hasVerdictReferences()) {
      verdicts.enableReferences();
    }
    rows.preloadAliases(window.getRecords(), window.getCount());
    verdicts.startWindow(window.getRequests(), window.getCount());
    if (prefetchedCount < window.getCount()) {
      bookPreloader.preloadNamedOrders(window.getRequests(), window.getCount());
    }
  }

  /**
   * Adds {@code count} records of the window, up to the first that has to wait for a search or for
   * an entry to be applied. With a {@code holder}, passes such a record to it and continues. The
   * indexes that {@code filter} and {@code holder} get count from {@code firstIndex}.
   *
   * @param prefetched the first of these records, as far as they have been prefetched; must be null
   *     if there is a {@code holder}
   * @return the number of records that were added, held or skipped by {@code filter}
   */
  public int addWindowRecords(
      int firstIndex,
      int count,
      @Nullable PrefetchedRequests prefetched,
      @Nullable RequestFilter filter,
      @Nullable StreamHolder holder) {
    PrefetchedRequests prefetches = prefetched == null ? nonePrefetched : prefetched;
    for (int index = firstIndex; index < firstIndex + count; index++) {
      RequestRecord record = window.getRecord(index);
      OrderRequest request = record.getRequest();
      Decision decision = Decision.LOG;
      if (holder != null && holder.isHeld(record.getStreamId())) {
        decision = Decision.HOLD;
      } else if (filter != null) {
        decision =
            filter.filterRequest(index - firstIndex, request, verdicts.isOwnIdInFlight(index));
      }
      if (decision == Decision.LOG && verdicts.addRequest(index, request, prefetches)) {
        rows.addRecord(record);
        recordByteCount += window.getEndOffset(index) - window.getOffset(index);
      } else if (decision == Decision.SKIP) {
        verdicts.skipRequest(index, prefetches);
      } else if (decision != Decision.WAIT && holder != null) {
        holder.holdRecord(index - firstIndex, record);
      } else {
        return index - firstIndex;
      }
    }
    return count;
  }

  /** Returns the position in its batch after a record of the window. */
  public int getEndOffset(int index) {
    return window.getEndOffset(index);
  }

  /**
   * Starts the searches that {@link #addRecords} will probably need for the next records of {@code
   * batch}, until enough are queued or {@code prefetched} has {@code maxCount} records.
   */
  public void prefetchRecords(ByteReader batch, PrefetchedRequests prefetched, int maxCount) {
    while (batch.hasRemaining() && verdicts.canPrefetch() && prefetched.getCount() < maxCount) {
      window.readRecords(batch);
      startWindow(0);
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

  private boolean isOriginalLive(OrderRequest request) {
    return markets.findOriginalOrder(request) != OrderStore.NONE;
  }
}
