package com.rivanne.operator.feed;

import java.util.List;

/**
 * Consecutive complete epochs of one history.
 *
 * @param nextEpoch the first epoch of the next batch
 * @param settledEpoch the ledger's last settled epoch at some time during the read
 */
public record FeedBatch(long historyId, List<FeedEpoch> epochs, long nextEpoch, long settledEpoch) {
  /** Returns the size of the rows in the ledger's encoding. */
  public int countRowBytes() {
    return epochs.stream()
        .flatMap(epoch -> epoch.rowChunks().stream())
        .mapToInt(chunk -> chunk.length)
        .sum();
  }
}
