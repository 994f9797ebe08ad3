package com.rivanne.history;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A soft limit on the heap that the caches of one event loop's shards take together. Thread-safe,
 * because a shard returns its share after it has moved to another loop.
 */
final class MemoryBudget {
  private final long limitBytes;
  private final long reserveLimitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(long limitBytes) {
    this(limitBytes, limitBytes);
  }

  /** Entries that are in use may exceed {@code limitBytes}, up to {@code reserveLimitBytes}. */
  MemoryBudget(long limitBytes, long reserveLimitBytes) {
    this.limitBytes = limitBytes;
    this.reserveLimitBytes = Math.max(limitBytes, reserveLimitBytes);
  }

  /** {@code byteCount} is negative for memory that has been freed. */
  void addUsedBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  boolean isExceeded() {
    return usedBytes.get() > limitBytes;
  }

  boolean isReserveExceeded() {
    return usedBytes.get() > reserveLimitBytes;
  }
}
