package com.rivanne.history;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A soft limit on the heap that the caches of one event loop's shards take together. Thread-safe,
 * because a shard returns its share after it has moved to another loop.
 */
final class MemoryBudget {
  private volatile long limitBytes;
  private volatile long reserveLimitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(long limitBytes) {
    this(limitBytes, limitBytes);
  }

  /** Entries that are in use may exceed {@code limitBytes}, up to {@code reserveLimitBytes}. */
  MemoryBudget(long limitBytes, long reserveLimitBytes) {
    setLimits(limitBytes, reserveLimitBytes);
  }

  void setLimits(long newLimitBytes, long newReserveLimitBytes) {
    limitBytes = newLimitBytes;
    reserveLimitBytes = Math.max(newLimitBytes, newReserveLimitBytes);
  }

  long getUsedBytes() {
    return usedBytes.get();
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
