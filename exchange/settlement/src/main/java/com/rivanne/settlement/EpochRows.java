package com.rivanne.settlement;

import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The stored rows of a span of epochs, with one cursor for each epoch that has more of them. Memory
 * is one slice for each such epoch. Used by one worker at a time.
 */
final class EpochRows implements RowSource {
  private final SliceReader slices;
  private final EpochSpan span;
  private final int lastFirm;
  private final List<Cursor> cursors = new ArrayList<>();
  private boolean started;

  EpochRows(SliceReader slices, EpochSpan span, int lastFirm) {
    this.slices = slices;
    this.span = span;
    this.lastFirm = lastFirm;
  }

  @Override
  public int addRows(FirmSums sums) {
    try (slices) {
      if (!started) {
        started = true;
        openCursors(sums);
      }
      int nextFirm = FirmSums.NO_FIRM;
      for (Cursor cursor : cursors) {
        nextFirm = Math.min(nextFirm, cursor.addRows(sums));
      }
      return nextFirm;
    }
  }

  private void openCursors(FirmSums sums) {
    for (long epoch = span.afterEpoch() + 1; epoch <= span.throughEpoch(); epoch++) {
      StoredSlice stored = slices.findSlice(new NetsPosition(epoch, sums.getFirstFirm()));
      if (stored == null || stored.slice().epoch() > span.throughEpoch()) {
        return;
      }
      epoch = stored.slice().epoch();
      Cursor cursor = new Cursor(epoch, sums.getFirstFirm());
      if (cursor.addRows(sums) <= lastFirm) {
        cursors.add(cursor);
      }
    }
  }

  private final class Cursor implements RowSource {
    private final long epoch;
    private final NetsReader reader = new NetsReader();
    private int nextFirm;
    // Whether the reader stands at nextFirm. If not, that firm is in a slice that is not read yet.
    private boolean positioned;
    private int nextSliceFirm;

    Cursor(long epoch, int firstFirm) {
      this.epoch = epoch;
      this.nextFirm = firstFirm;
    }

    @Override
    public int addRows(FirmSums sums) {
      while (nextFirm <= sums.getLastFirm()) {
        positioned = (positioned || readSlice()) && sums.addRows(reader);
        nextFirm = positioned ? reader.getFirm() : nextSliceFirm;
      }
      return nextFirm;
    }

    private boolean readSlice() {
      StoredSlice stored =
          Objects.requireNonNull(slices.findSlice(new NetsPosition(epoch, nextFirm)));
      nextSliceFirm = stored.slice().summary() == null ? stored.nextFirm() : FirmSums.NO_FIRM;
      return reader.wrap(stored.unpackRows(nextFirm, lastFirm)).nextFirm();
    }
  }
}
