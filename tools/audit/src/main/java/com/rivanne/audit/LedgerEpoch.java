package com.rivanne.audit;

import com.rivanne.cluster.ledger.EpochSummary;
import com.rivanne.cluster.ledger.FillRange;
import java.util.List;

/** All that the ledger holds for one epoch with fills. */
record LedgerEpoch(long epoch, List<byte[]> rowChunks, EpochSummary summary) {
  long getFillCount() {
    return summary.fillRanges().stream().mapToLong(FillRange::fillCount).sum();
  }
}
