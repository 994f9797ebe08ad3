package com.rivanne.transport;

/** Selects the threads that run a worker's tasks. */
public enum WorkerKind {
  /** A thread of its own, for the write-ahead log. */
  DEDICATED,
  /** A shared pool for short tasks that a request is waiting for. */
  FOREGROUND,
  /** A separate shared pool for bulk work: history writes, merges, queries and snapshots. */
  BACKGROUND,
  /**
   * A third shared pool, for scans whose length a client chooses. It takes only spare CPU time, so
   * that no reader delays the writes that matching waits for.
   */
  SCAN
}
