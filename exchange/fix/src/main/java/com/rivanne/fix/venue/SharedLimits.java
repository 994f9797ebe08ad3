package com.rivanne.fix.venue;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Admits the FIX sessions of a process, by its heap and until it stops. Thread-safe. */
public final class SharedLimits {
  // Twice what a session holds in sent messages, guaranteed orders and unsent output.
  private static final long HEAP_BYTES_PER_CONNECTION = 4 << 20;
  // Eight times the size of a tracked order.
  private static final long HEAP_BYTES_PER_ORDER = 2 << 10;
  // About ten times what a byte of the shortest fields takes in a parsed message.
  private static final long HEAP_BYTES_PER_GAP_BYTE = 256;
  // About eight times the size of the longest list of a mass status.
  private static final long HEAP_BYTES_PER_LONG_LIST = 256 << 20;

  private final int maxConnectionCount;
  private final Semaphore orderPermits;
  private final Semaphore gapPermits;
  private final FairPermits sessionPermits;
  private final FairPermits longListPermits;
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private final FixCounters counters = new FixCounters();
  private final LostResets lostResets = new LostResets();

  private volatile boolean stopping;

  public SharedLimits(long maxHeapBytes) {
    maxConnectionCount = (int) (maxHeapBytes / HEAP_BYTES_PER_CONNECTION);
    orderPermits = new Semaphore((int) (maxHeapBytes / HEAP_BYTES_PER_ORDER));
    gapPermits =
        new Semaphore(Math.clamp(maxHeapBytes / HEAP_BYTES_PER_GAP_BYTE, 0, Integer.MAX_VALUE));
    sessionPermits = new FairPermits(maxConnectionCount);
    longListPermits = new FairPermits(Math.max(2, (int) (maxHeapBytes / HEAP_BYTES_PER_LONG_LIST)));
  }

  public FixCounters getCounters() {
    return counters;
  }

  public LostResets getLostResets() {
    return lostResets;
  }

  public int getMaxConnectionCount() {
    return maxConnectionCount;
  }

  public Semaphore getGapPermits() {
    return gapPermits;
  }

  public Semaphore getOrderPermits() {
    return orderPermits;
  }

  public FairPermits getLongListPermits() {
    return longListPermits;
  }

  public synchronized boolean tryAddSession(String token) {
    return sessionPermits.tryAcquirePermit(token);
  }

  public synchronized void removeSession(String token) {
    sessionPermits.releasePermit(token);
    completeIfStopped();
  }

  public boolean isStopping() {
    return stopping;
  }

  /** Returns a future that completes once no session is left. */
  public synchronized CompletableFuture<Boolean> startStopping() {
    stopping = true;
    completeIfStopped();
    return stopped;
  }

  private void completeIfStopped() {
    if (stopping && sessionPermits.isUnused()) {
      stopped.complete(true);
    }
  }
}
