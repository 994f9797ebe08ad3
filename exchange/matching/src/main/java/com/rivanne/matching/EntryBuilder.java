package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.PrefetchedRequests;
import com.rivanne.history.ScreenedRequests;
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
 *
 * <p>Alternatively, another thread prepares several entries: call {@link #enableDrafts}, {@link
 * #releaseDraft} and {@link #acquireDraft}, and then {@link #openDraftEntry} and {@link #takeEntry}
 * for each. No records may be added or prefetched in between.
 */
public final class EntryBuilder {
  public static final int NO_DRAFT_ENTRY = -1;

  private final ShardHistory history;
  private final Markets markets;
  private final BookPreloader bookPreloader;
  private final RecordWindow window;
  private final VerdictWriter verdicts;
  private final RequestRowWriter rows;
  private final ByteWriter takenEntry = new ByteWriter();
  private final ShardComponents shard;
  private final PrefetchedRequests nonePrefetched = new PrefetchedRequests();
  private final ByteReader lookupReader = new ByteReader();
  private int recordByteCount;
  // Null unless the open entry is one of a draft.
  private @Nullable EntryDraft openDraft;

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
    return recordByteCount == 0;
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
    return window.appendBatch(batch, recordCount, maxCount);
  }

  /** Prepares the lookups of the window, whose first {@code prefetchedCount} are prefetched. */
  public void startWindow(int prefetchedCount) {
    enableReferences();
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

  /**
   * Returns whether a draft can start now. It can after the entries in flight at the first call.
   */
  public boolean enableDrafts() {
    enableReferences();
    return verdicts.enableScreening();
  }

  /** Frees the tables of drafts, none of which may have an entry left. */
  public void disableDrafts() {
    verdicts.disableScreening();
  }

  /** See {@link VerdictWriter#releaseTables}. */
  public void releaseTables() {
    verdicts.releaseTables();
  }

  public long estimateHeapBytes() {
    return verdicts.estimateHeapBytes();
  }

  public EntryDraft createDraft() {
    return new EntryDraft(rows);
  }

  /**
   * Gives a filled draft to the thread that will call {@link EntryDraft#prepareEntries}. {@link
   * #enableDrafts} must just have returned true, and the open entry must be empty.
   */
  public void releaseDraft(EntryDraft draft) {
    draft.setScreener(verdicts.startScreening(draft.getRecordCount(), draft.getScreened()));
  }

  /** Takes the released draft back. The next may be released before its entries are opened. */
  public void acquireDraft() {
    verdicts.finishScreening();
  }

  /**
   * Makes the next entry of the oldest draft the open one, and returns the index after that of its
   * last batch. Returns {@link #NO_DRAFT_ENTRY} if the call must be repeated after a search has
   * finished.
   */
  public int openDraftEntry(EntryDraft draft) {
    EntryDraft.Entry entry = draft.getNextEntry();
    ScreenedRequests screened = draft.getScreened();
    while (readLookups(draft, 0, entry.endPosition())) {
      if (!screened.resolveLookups(verdicts, window.getRequests(), window.getCount())) {
        prefetchLookups(draft);
        return NO_DRAFT_ENTRY;
      }
    }
    screened.addVerdicts(verdicts, entry.endPosition());
    draft.removeNextEntry();
    openDraft = draft;
    recordByteCount = entry.recordBytes();
    return entry.endBatch();
  }

  /**
   * Returns a task that moves the IDs of the applied requests into the history's tables. Any thread
   * may run it; the shard does so itself if it needs the tables before.
   */
  public Runnable lendKeyFlush() {
    return verdicts.lendKeyFlush();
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
    ShardEntries.beginResolvedRequests(takenEntry, verdicts, fillEpoch, diskFull, timeUs);
    if (openDraft == null) {
      rows.finishRows(takenEntry);
    } else {
      openDraft.writeRows(takenEntry);
      openDraft = null;
    }
    recordByteCount = 0;
    return takenEntry;
  }

  /** Notes that the oldest result of {@link #takeEntry} has been applied. */
  public void onEntryApplied() {
    verdicts.onEntryApplied(history.getTimeUs());
  }

  private void enableReferences() {
    if (shard.getRules().hasVerdictReferences()) {
      verdicts.enableReferences();
    }
  }

  /** Fills the window with the draft's lookups from {@code firstIndex} on, if there are any. */
  private boolean readLookups(EntryDraft draft, int firstIndex, int endPosition) {
    ByteWriter records = draft.getRecords();
    lookupReader.wrap(records.getArray(), 0, records.getLength());
    clearWindow();
    while (window.getCount() < RecordWindow.CAPACITY) {
      int offset = draft.getScreened().getLookupOffset(firstIndex + window.getCount(), endPosition);
      if (offset == ScreenedRequests.NO_LOOKUP) {
        break;
      }
      lookupReader.setPosition(offset);
      window.appendRecords(lookupReader, 1);
    }
    bookPreloader.preloadNamedOrders(window.getRequests(), window.getCount());
    return window.getCount() > 0;
  }

  /** Starts the draft's later searches together, or each would delay it in turn. */
  private void prefetchLookups(EntryDraft draft) {
    if (!draft.tryStartPrefetch()) {
      return;
    }
    for (int index = 1;
        verdicts.canPrefetch() && readLookups(draft, index, draft.getRecordCount());
        index += window.getCount()) {
      draft.getScreened().prefetchLookups(verdicts, window.getRequests(), index, window.getCount());
    }
    verdicts.startPrefetches();
  }

  private boolean isOriginalLive(OrderRequest request) {
    return markets.findOriginalOrder(request) != OrderStore.NONE;
  }
}
