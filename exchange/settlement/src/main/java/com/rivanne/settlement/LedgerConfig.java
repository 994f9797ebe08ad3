package com.rivanne.settlement;

import com.rivanne.storage.BlockLog;

/**
 * The sizes of a ledger replica. {@code blockBytes} and {@code maxFileBytes} determine the stored
 * bytes, so they must be the same on all replicas for the life of a cluster.
 *
 * @param chunkBytes the usual unpacked size of the log entries into which an epoch's rows are split
 * @param blockBytes the size at which a block of the epoch store is complete
 * @param cacheBytes how much of the latest epochs stays in memory
 * @param fetchWindowFills the leader stops fetching deltas at the epoch that exceeds this many
 *     unsettled fills
 * @param rollupScanBytes a rollup covers the epochs whose scan for one firm reads this much; it
 *     must be the same on all replicas
 */
public record LedgerConfig(
    int chunkBytes,
    int blockBytes,
    int maxFileBytes,
    int cacheBytes,
    int fetchWindowFills,
    long rollupScanBytes) {
  public static final LedgerConfig DEFAULT =
      new LedgerConfig(
          16 << 10, 8 << 10, BlockLog.DEFAULT_MAX_FILE_BYTES, 64 << 20, 8_000_000, 64 << 20);

  /** Sizes at which a few fills reach every boundary, for tests and simulation. */
  public static final LedgerConfig SMALL = new LedgerConfig(32, 256, 2048, 1024, 20, 2048);
}
