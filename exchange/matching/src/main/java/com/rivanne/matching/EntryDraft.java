package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.KeyScreener;
import com.rivanne.history.ScreenedRequests;
import com.rivanne.matching.entry.RequestRowWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The next entries of a leader, which any thread may prepare while the shard applies earlier ones:
 * it decodes the batches, screens their IDs and packs their rows. The {@link EntryBuilder} then
 * adds the verdicts that need the applied state. No request of a draft can be held or filtered.
 *
 * <p>The thread of {@link #prepareEntries} owns the draft between {@link EntryBuilder#releaseDraft}
 * and {@link EntryBuilder#acquireDraft}, and the shard's event loop at all other times.
 */
public final class EntryDraft {
  private final RequestRowWriter rows;
  private final RecordWindow window = new RecordWindow();
  private final ByteReader reader = new ByteReader();
  private final ByteWriter records = new ByteWriter();
  // For each batch. A malformed one has fewer records after prepareEntries.
  private final IntArrayList sources = new IntArrayList();
  private final IntArrayList endOffsets = new IntArrayList();
  private final IntArrayList recordCounts = new IntArrayList();
  private final Map<Integer, MalformedDataException> errorsBySource = new HashMap<>();
  private final ByteWriter packedRows = new ByteWriter();
  private final List<Entry> entries = new ArrayList<>();
  private final ScreenedRequests screened = new ScreenedRequests();
  private @Nullable KeyScreener screener;
  private int targetEntryBytes;
  private int recordCount;
  private int openedEntryCount;
  private boolean prefetched;

  /**
   * A prepared entry.
   *
   * @param endBatch the index after that of its last batch
   * @param endPosition the number of records in this and the draft's earlier entries
   * @param recordBytes the size of its records as they were offered
   */
  record Entry(int endBatch, int endPosition, int recordBytes, int rowsOffset, int rowsLength) {}

  EntryDraft(RequestRowWriter rows) {
    this.rows = rows;
  }

  /** Appends a copy of {@code batch}. Batches with an equal {@code source} are from one sender. */
  public void addBatch(int source, ByteReader batch, int batchRecordCount) {
    records.writeBytes(batch.getArray(), batch.getPosition(), batch.getRemaining());
    sources.addInt(source);
    endOffsets.addInt(records.getLength());
    recordCounts.addInt(batchRecordCount);
    recordCount += batchRecordCount;
  }

  /** Returns the number of records that were offered. */
  public int getRecordCount() {
    return recordCount;
  }

  public int getByteCount() {
    return records.getLength();
  }

  public int getSource(int batchIndex) {
    return sources.getInt(batchIndex);
  }

  /** Returns how many of a batch's first records are in an entry. */
  public int getLoggedCount(int batchIndex) {
    return recordCounts.getInt(batchIndex);
  }

  /** Returns why the entries lack a source's records from some point on, or null. */
  public @Nullable MalformedDataException findError(int source) {
    return errorsBySource.get(source);
  }

  /** Prepares entries of whole batches. */
  public void prepareEntries() {
    int entryOffset = 0;
    int entryPosition = 0;
    int position = 0;
    for (int index = 0, offset = 0; index < sources.size(); index++) {
      int endOffset = endOffsets.getInt(index);
      reader.wrap(records.getArray(), offset, endOffset - offset);
      int loggedCount = prepareBatch(sources.getInt(index), recordCounts.getInt(index));
      recordCounts.setInt(index, loggedCount);
      position += loggedCount;
      offset = endOffset;
      if (position > entryPosition
          && (offset - entryOffset >= targetEntryBytes || index + 1 == sources.size())) {
        int rowsOffset = packedRows.getLength();
        rows.finishRows(packedRows);
        int rowsLength = packedRows.getLength() - rowsOffset;
        entries.add(new Entry(index + 1, position, offset - entryOffset, rowsOffset, rowsLength));
        entryOffset = offset;
        entryPosition = position;
      }
    }
  }

  /** Empties the draft, which must have no entry left. */
  public void clear(int newTargetEntryBytes) {
    targetEntryBytes = newTargetEntryBytes;
    records.clear();
    sources.clear();
    endOffsets.clear();
    recordCounts.clear();
    errorsBySource.clear();
    packedRows.clear();
    entries.clear();
    recordCount = 0;
    openedEntryCount = 0;
    prefetched = false;
  }

  /** Returns whether the prepared draft has an entry that was not opened. */
  public boolean hasEntries() {
    return openedEntryCount < entries.size();
  }

  void setScreener(@Nullable KeyScreener value) {
    screener = value;
  }

  ScreenedRequests getScreened() {
    return screened;
  }

  Entry getNextEntry() {
    return entries.get(openedEntryCount);
  }

  void removeNextEntry() {
    openedEntryCount++;
  }

  /** Returns true only at the first call after {@link #clear}. */
  boolean tryStartPrefetch() {
    boolean first = !prefetched;
    prefetched = true;
    return first;
  }

  ByteWriter getRecords() {
    return records;
  }

  /** Appends the rows of the entry that was last removed. */
  void writeRows(ByteWriter target) {
    Entry entry = entries.get(openedEntryCount - 1);
    target.writeBytes(packedRows.getArray(), entry.rowsOffset(), entry.rowsLength());
  }

  /** Returns the number of records that have entered the open entry. */
  private int prepareBatch(int source, int batchRecordCount) {
    if (!errorsBySource.isEmpty() && errorsBySource.containsKey(source)) {
      return 0;
    }
    int loggedCount = 0;
    while (loggedCount < batchRecordCount) {
      window.truncate(0);
      int remainingCount = batchRecordCount - loggedCount;
      try {
        window.appendBatch(reader, remainingCount, remainingCount);
      } catch (MalformedDataException e) {
        errorsBySource.put(source, e);
        break;
      }
      int count = window.getCount();
      rows.preloadAliases(window.getRecords(), count);
      Objects.requireNonNull(screener)
          .screenRequests(window.getRequests(), window.getOffsets(), count);
      for (int index = 0; index < count; index++) {
        rows.addRecord(window.getRecord(index));
      }
      loggedCount += count;
    }
    return loggedCount;
  }
}
