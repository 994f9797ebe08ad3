package com.rivanne.history;

import com.rivanne.history.layout.HistoryLayout;

/**
 * The sizes of a shard's history.
 *
 * @param layout the sizes that decide the bytes of files
 * @param blocksPerWrite complete blocks that are handed to the writer together
 * @param cachedBlockCount newest complete blocks that stay in memory after they are written
 * @param maxUnwrittenBlockCount backlog of the writer at which the shard stops applying requests
 * @param maxLoopScanBlockCount most blocks that one page decodes on the event loop
 * @param maxWorkerScanBlockCount most blocks that one page decodes on a worker
 * @param maxPrefetchCount most searches kept for requests that wait to enter the log
 * @param retryCacheCapacity most requests in the {@link RetryCache} of an event loop
 * @param hotBlockDurationUs a shard whose blocks take less time of its log is hot, by default from
 *     about 350,000 requests/s of {@code open}. Workers have few cores, so only such a shard leaves
 *     packing to its writer.
 */
public record HistoryConfig(
    HistoryLayout layout,
    int blocksPerWrite,
    int cachedBlockCount,
    int maxUnwrittenBlockCount,
    int maxLoopScanBlockCount,
    int maxWorkerScanBlockCount,
    int maxPrefetchCount,
    int retryCacheCapacity,
    long hotBlockDurationUs) {
  public static final HistoryConfig DEFAULT =
      new HistoryConfig(
          new HistoryLayout(10, 64 << 20, 15, 7, 4, 2, 3, 15, 0),
          32,
          64,
          4096,
          8,
          256,
          16_384,
          4 << 20,
          1000);

  /**
   * Reaches cold reads, false positives, merges and back-pressure within a few hundred requests.
   */
  public static final HistoryConfig SMALL =
      new HistoryConfig(
          new HistoryLayout(4, 8192, 4, 2, 1, 1, 4, 6, 0), 2, 3, 6, 2, 8, 8, 200, 1000);

  /**
   * Reaches cold reads, merges and a hot shard within the 100,000 requests of a shard in a warm-up.
   */
  public static final HistoryConfig WARM_UP =
      new HistoryConfig(
          new HistoryLayout(10, 4 << 20, 12, 7, 2, 2, 3, 15, 0),
          8,
          16,
          256,
          8,
          256,
          4096,
          1 << 16,
          8000);

  // Measured with DEFAULT and text IDs. It includes the index's tables and the replica's log.
  // The last term is the slack in the buffers of BlockBufferPool.
  private static final long HEAP_BYTES_PER_CACHED_SEQUENCE = 79 + 2;

  public HistoryConfig {
    if (blocksPerWrite < 1 || blocksPerWrite > maxUnwrittenBlockCount) {
      throw new IllegalArgumentException(
          "blocksPerWrite " + blocksPerWrite + " is outside 1.." + maxUnwrittenBlockCount);
    }
    if (maxLoopScanBlockCount < 1 || maxLoopScanBlockCount > cachedBlockCount) {
      throw new IllegalArgumentException(
          "maxLoopScanBlockCount " + maxLoopScanBlockCount + " is outside 1.." + cachedBlockCount);
    }
    // A scan starts in the block of the last sequence read, which may hold nothing new.
    if (maxWorkerScanBlockCount < 2) {
      throw new IllegalArgumentException(
          "maxWorkerScanBlockCount " + maxWorkerScanBlockCount + " is below 2");
    }
  }

  /** Returns the number of sequences in the blocks that stay in memory. */
  int getCachedSequenceCount() {
    return cachedBlockCount << layout.sequencesPerBlockLog2();
  }

  /** Returns the number of keys that {@link HistoryKeys} buffers. */
  int getKeyBufferCapacity() {
    return Math.ceilDiv(getCachedSequenceCount(), 8);
  }

  /** Returns the heap of a shard's caches and buffers once they are full. */
  public long estimateCacheBytes() {
    return getCachedSequenceCount() * HEAP_BYTES_PER_CACHED_SEQUENCE;
  }

  /** Returns these sizes with another {@link HistoryLayout#hashSeed}. */
  public HistoryConfig withHashSeed(long hashSeed) {
    return new HistoryConfig(
        layout.withHashSeed(hashSeed),
        blocksPerWrite,
        cachedBlockCount,
        maxUnwrittenBlockCount,
        maxLoopScanBlockCount,
        maxWorkerScanBlockCount,
        maxPrefetchCount,
        retryCacheCapacity,
        hotBlockDurationUs);
  }
}
