package com.rivanne.settlement;

import com.rivanne.cluster.ledger.EpochSummary;
import java.util.List;

/**
 * An epoch with fills that the ledger has accepted.
 *
 * @param chunks its rows by firm; none if all fills cancel out
 * @param storedChunks the same chunks as they were logged; see {@link PackedRows}
 */
public record SettledEpoch(
    long epoch, List<byte[]> chunks, List<byte[]> storedChunks, EpochSummary summary) {
  /** Creates an epoch that is stored unpacked. */
  SettledEpoch(long epoch, List<byte[]> chunks, EpochSummary summary) {
    this(epoch, chunks, chunks, summary);
  }
}
