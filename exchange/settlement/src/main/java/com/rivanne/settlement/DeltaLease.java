package com.rivanne.settlement;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps {@link ShardEpochs} from reusing the fills of a delta until {@link #close}. One thread at a
 * time may use it. A lease that is never closed only costs a new buffer.
 */
public final class DeltaLease implements AutoCloseable {
  private final ShardDelta delta;
  private final AtomicInteger leaseCount;
  private boolean closed;

  DeltaLease(ShardDelta delta, AtomicInteger leaseCount) {
    this.delta = delta;
    this.leaseCount = leaseCount;
    leaseCount.incrementAndGet();
  }

  /** Returns the delta, whose fills are valid until {@link #close}. */
  public ShardDelta getDelta() {
    return delta;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      leaseCount.decrementAndGet();
    }
  }
}
