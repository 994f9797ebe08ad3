package com.rivanne.settlement;

import com.rivanne.codec.ByteWriter;
import java.util.List;

/** Sums the rows of several sources for a range of firms. Used by one worker at a time. */
final class RowMerge {
  private final List<RowSource> sources;
  private final int lastFirm;
  private final FirmSums sums = new FirmSums();
  private int nextFirm;

  RowMerge(List<RowSource> sources, int firstFirm, int lastFirm) {
    this.sources = sources;
    this.nextFirm = firstFirm;
    this.lastFirm = lastFirm;
  }

  int getNextFirm() {
    return nextFirm;
  }

  boolean isComplete() {
    return nextFirm > lastFirm;
  }

  /** Appends the sums of the next batch of firms to {@code rows}. */
  void mergeNextBatch(ByteWriter rows) {
    sums.startBatch(nextFirm, lastFirm);
    nextFirm = lastFirm + 1;
    for (RowSource source : sources) {
      nextFirm = Math.min(nextFirm, source.addRows(sums));
    }
    sums.drainRows(rows);
  }
}
