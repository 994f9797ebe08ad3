package com.rivanne.replication.host;

import com.rivanne.replication.HeapUsage;
import java.util.List;

/**
 * Compares the heap that a node's state machines need with its maximum.
 *
 * <p>A matching node estimates these uses of its heap:
 *
 * <ul>
 *   <li><em>Caches</em> take up to about 5 MiB for each replica of a shard, and more for a busy
 *       leader's tables and for unwritten blocks. The logs in memory count as caches too.
 *   <li><em>Shared caches</em> of retries and of ended and unused IDs take what all other uses
 *       leave free, from 1/32 to 5/16 of the heap. They shrink to fit, so they cause no refusal.
 *   <li><em>ID filters</em> take about 2 bytes for each indexed client order ID until its day is
 *       archived, and the output of their next merges. <em>ID bounds</em> count with them: for each
 *       firm in each shard, up to 50 bytes for numeric IDs and 170 for text, and up to 50 more for
 *       each day on which it sends requests, until that day is archived.
 *   <li><em>Books</em> take 170 to 330 bytes for each resting order, and the largest two on each
 *       event loop 170 to 330 more for their snapshots. Text IDs cost most. A table counts with its
 *       next size once it is seven eighths full. Cancels free about a third of this. The rest is
 *       released when books take half of their limit and a shard has fallen to half of its peak and
 *       to 524,288 orders. That pauses the shard's event loop, by up to about 150 ms. If it
 *       releases over 1/1024 of the heap, the shard saves a snapshot, so that a restart does not
 *       load the peak.
 * </ul>
 *
 * <p>The limits, which this package's Javadoc lists, count these as books too:
 *
 * <table>
 *   <caption>Further uses of the heap</caption>
 *   <tr><th>Use<th>Heap
 *   <tr><td>Price levels<td>6 KiB for each instrument, up to 520 KiB from a wide book until it is
 *       empty, and 100 bytes for each level far from the best
 *   <tr><td>Checkpoints<td>Their size, and three times more in a snapshot
 *   <tr><td>Unsettled fills, streams, sessions, credit and stored rejections<td>As checkpoints
 *   <tr><td>One backup, whether or not it runs<td>64 to 100 bytes for each resting order, and the
 *       checkpoints and ID bounds. A further backup waits unless it fits below the limit of books.
 * </table>
 *
 * <p>The live heap that the JVM measures has a limit of its own, which covers whatever this
 * estimate misses.
 *
 * @param stateBytes the allocated states, the largest snapshots that can be saved at once, and
 *     {@code backupBytes}
 * @param backupBytes what the running backups hold, or one backup would if that is more
 */
record HeapBudget(
    long maxHeapBytes, long cacheBytes, long filterBytes, long stateBytes, long backupBytes) {
  // What must remain of a large heap, for logs, caches and the collector.
  private static final long MAX_RESERVE_BYTES = 4L << 30;
  private static final int LIVE_RESERVE_DIVISOR = 5;
  private static final int MIN_SHARED_CACHE_DIVISOR = 32;

  static HeapBudget sumUsages(long maxHeapBytes, List<HeapUsage> usages, int concurrentSaveCount) {
    long snapshotBytes =
        usages.stream()
            .mapToLong(HeapUsage::snapshotBytes)
            .sorted()
            .skip(Math.max(0, usages.size() - concurrentSaveCount))
            .sum();
    long backupBytes = usages.stream().mapToLong(HeapUsage::backupBytes).sum();
    return new HeapBudget(
        maxHeapBytes,
        usages.stream().mapToLong(HeapUsage::cacheBytes).sum(),
        usages.stream().mapToLong(HeapUsage::filterBytes).sum(),
        usages.stream().mapToLong(HeapUsage::stateBytes).sum() + snapshotBytes + backupBytes,
        backupBytes);
  }

  boolean isExceeded() {
    return filterBytes > maxHeapBytes - Math.min(maxHeapBytes / 2, MAX_RESERVE_BYTES)
        || stateBytes > getMaxStateBytes();
  }

  /** Returns whether the states have taken two thirds of what the filters leave them. */
  boolean isStateNearLimit() {
    return stateBytes > getNearLimitBytes();
  }

  /** Returns whether the states have taken half. Compaction thus starts before any refusal. */
  boolean needsCompaction() {
    return stateBytes > getMaxStateBytes() / 2;
  }

  /** Returns the live heap that leaves room for the collector, and for {@code snapshotBytes}. */
  long getMaxLiveBytes(long snapshotBytes) {
    return maxHeapBytes
        - Math.max(getLiveReserveBytes(), Math.min(snapshotBytes, maxHeapBytes / 3));
  }

  /** Returns the heap for the shared caches of all event loops, which uploads take first. */
  long getMaxSharedCacheBytes(boolean liveHeapExceeded) {
    long freeBytes = maxHeapBytes - getLiveReserveBytes() - cacheBytes - filterBytes - stateBytes;
    // Half remains for their growth in steps, and for what no estimate counts.
    return Math.max(maxHeapBytes / MIN_SHARED_CACHE_DIVISOR, liveHeapExceeded ? 0 : freeBytes / 2);
  }

  /** Returns how many backups may run at once: one, and those that would cause no refusal. */
  long getMaxBackupCount() {
    return 1 + Math.max(0, getNearLimitBytes() - stateBytes) / Math.max(1, backupBytes);
  }

  private long getLiveReserveBytes() {
    return Math.min(maxHeapBytes / LIVE_RESERVE_DIVISOR, MAX_RESERVE_BYTES / 2);
  }

  private long getNearLimitBytes() {
    // The rest holds the orders that arrive until a leader learns of a follower's estimate.
    return getMaxStateBytes() / 3 * 2;
  }

  private long getMaxStateBytes() {
    long availableBytes = maxHeapBytes - filterBytes;
    long eighthBytes = maxHeapBytes / 8;
    // The collector needs an eighth beside the caches. Those fill only with traffic, so they never
    // leave the states less than an eighth.
    long besideCachesBytes =
        Math.max(
            eighthBytes,
            availableBytes - cacheBytes - Math.min(eighthBytes, MAX_RESERVE_BYTES / 2));
    return Math.min(
        besideCachesBytes, availableBytes - Math.min(maxHeapBytes / 3, MAX_RESERVE_BYTES));
  }
}
