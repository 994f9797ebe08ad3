package com.rivanne.replication;

/**
 * The heap of a state machine that grows with its requests.
 *
 * @param cacheBytes what the caches and buffers take now
 * @param filterBytes what grows with the firms and the retained days, including its next step
 * @param stateBytes what the state has allocated
 * @param snapshotBytes what is needed in addition while a snapshot is saved
 * @param backupBytes what is needed in addition while one backup runs
 */
public record HeapUsage(
    long cacheBytes, long filterBytes, long stateBytes, long snapshotBytes, long backupBytes) {
  public static final HeapUsage NONE = new HeapUsage(0, 0, 0, 0, 0);

  /** Returns the usage of a cache or buffer. */
  public static HeapUsage forCache(long byteCount) {
    return new HeapUsage(byteCount, 0, 0, 0, 0);
  }

  public HeapUsage addUsage(HeapUsage other) {
    return new HeapUsage(
        cacheBytes + other.cacheBytes,
        filterBytes + other.filterBytes,
        stateBytes + other.stateBytes,
        snapshotBytes + other.snapshotBytes,
        backupBytes + other.backupBytes);
  }

  /** Returns the heap that is in use while no snapshot or backup runs. */
  public long getAllocatedBytes() {
    return cacheBytes + filterBytes + stateBytes;
  }

  /** Returns this usage with a {@code backupBytes} of at least {@code heldBytes}. */
  public HeapUsage withHeldBackups(long heldBytes) {
    return new HeapUsage(
        cacheBytes, filterBytes, stateBytes, snapshotBytes, Math.max(backupBytes, heldBytes));
  }
}
