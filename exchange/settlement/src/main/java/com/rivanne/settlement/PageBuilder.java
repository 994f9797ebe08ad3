package com.rivanne.settlement;

import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.EpochSummary;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the rows that one {@link NetsRequest} asks for from consecutive stored slices. */
final class PageBuilder {
  /** Bounds the work for one page. A reader gains on the head only if this spans several epochs. */
  static final int MAX_SCANNED_BYTES = 32 << 20;

  private static final int MAX_PAGE_BYTES = 4 << 20;

  private final NetsRequest request;
  private final long settledEpoch;
  private final long lastEpoch;
  private final List<EpochSlice> slices = new ArrayList<>();
  private final ByteWriter epochRows = new ByteWriter();
  private final NetsReader reader = new NetsReader();
  private NetsPosition position;
  // The first range of the requested firms that does not end before the current firm.
  private int rangeIndex;
  private int rowBytes;
  private int overheadBytes;
  private int scannedBytes;

  PageBuilder(NetsRequest request, long settledEpoch) {
    this.request = request;
    this.settledEpoch = settledEpoch;
    this.lastEpoch = Math.min(settledEpoch, request.throughEpoch());
    this.position = request.from();
  }

  /** Adds the next slice of the store, and returns whether the page can take another. */
  boolean addSlice(StoredSlice stored) {
    EpochSlice slice = stored.slice();
    if (stored.getEnd().compareTo(position) <= 0) {
      return true;
    }
    if (slice.epoch() > lastEpoch) {
      skipToEnd();
      return false;
    }
    skipToEpoch(slice.epoch());
    int firstFirm = position.firm();
    byte[] rows = unpackRequestedRows(stored);
    reader.wrap(rows);
    while (rangeIndex < request.firms().getRangeCount() && reader.nextFirm()) {
      if (reader.getFirm() >= firstFirm && isRequested(reader.getFirm())) {
        if (isFull()) {
          position = new NetsPosition(slice.epoch(), reader.getFirm());
          return false;
        }
        int groupBytes = reader.getGroupEndOffset() - reader.getGroupOffset();
        epochRows.writeBytes(rows, reader.getGroupOffset(), groupBytes);
        rowBytes += groupBytes;
      }
    }
    if (slice.summary() != null) {
      finishSlice(slice.epoch(), request.includeSummaries() ? slice.summary() : null);
      rangeIndex = 0;
    }
    position = stored.getEnd();
    scannedBytes += stored.estimateHeapBytes() + Math.max(0, rows.length - slice.rows().length);
    overheadBytes += stored.estimateHeapBytes() - slice.rows().length;
    return scannedBytes < MAX_SCANNED_BYTES && rowBytes + overheadBytes < MAX_PAGE_BYTES;
  }

  /** Records that no slice remains in the requested, settled epochs. */
  void skipToEnd() {
    skipToEpoch(lastEpoch + 1);
  }

  /**
   * Returns the next position that can hold something requested. Earlier slices may be left out.
   */
  NetsPosition findNextRequestedPosition() {
    FirmSet firms = request.firms();
    if (request.includeSummaries() || firms.isEmpty() || isRequested(position.firm())) {
      return position;
    }
    return rangeIndex < firms.getRangeCount()
        ? new NetsPosition(position.epoch(), firms.getFirstFirm(rangeIndex))
        : new NetsPosition(position.epoch() + 1, firms.getFirstFirm(0));
  }

  NetsPage buildPage() {
    finishSlice(position.epoch(), null);
    return new NetsPage(request.requestId(), slices, position, settledEpoch);
  }

  private byte[] unpackRequestedRows(StoredSlice stored) {
    FirmSet firms = request.firms();
    if (rangeIndex >= firms.getRangeCount()) {
      return new byte[0];
    }
    int firstFirm = Math.max(position.firm(), firms.getFirstFirm(rangeIndex));
    return stored.unpackRows(firstFirm, firms.getLastFirm(firms.getRangeCount() - 1));
  }

  private void skipToEpoch(long epoch) {
    if (position.epoch() < epoch) {
      finishSlice(position.epoch(), null);
      position = NetsPosition.atStartOf(epoch);
      rangeIndex = 0;
    }
  }

  private boolean isFull() {
    return rowBytes > 0 && rowBytes >= request.maxRowBytes();
  }

  private boolean isRequested(int firm) {
    FirmSet firms = request.firms();
    while (rangeIndex < firms.getRangeCount() && firms.getLastFirm(rangeIndex) < firm) {
      rangeIndex++;
    }
    return rangeIndex < firms.getRangeCount() && firms.getFirstFirm(rangeIndex) <= firm;
  }

  private void finishSlice(long epoch, @Nullable EpochSummary summary) {
    if (!epochRows.isEmpty() || summary != null) {
      slices.add(new EpochSlice(epoch, epochRows.toByteArray(), summary));
      epochRows.clear();
    }
  }
}
