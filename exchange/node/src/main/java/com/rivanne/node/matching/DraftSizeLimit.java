package com.rivanne.node.matching;

import java.util.concurrent.TimeUnit;

/**
 * Sizes a leader's drafts so that each keeps another event loop from its shards for about 3 ms. The
 * cost of a byte varies tenfold with IDs and retries, and much longer drafts would make the node
 * look slow, so that it gives up all its leaders. Not thread-safe.
 */
final class DraftSizeLimit {
  private static final long TARGET_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final int MAX_ENTRY_COUNT = 10;

  private final int entryBytes;
  private int maxBytes;

  DraftSizeLimit(int entryBytes) {
    this.entryBytes = entryBytes;
    maxBytes = entryBytes;
  }

  int getMaxBytes() {
    return maxBytes;
  }

  /** Moves halfway to the size that would have taken the target, so one stall at most halves it. */
  void recordDraft(int byteCount, long durationNs) {
    long fittingBytes = byteCount * TARGET_DURATION_NS / Math.max(1, durationNs);
    maxBytes = (maxBytes + Math.clamp(fittingBytes, entryBytes, MAX_ENTRY_COUNT * entryBytes)) / 2;
  }
}
