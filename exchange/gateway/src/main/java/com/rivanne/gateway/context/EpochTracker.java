package com.rivanne.gateway.context;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The epochs that shard leaders have shown to this gateway. Thread-safe: all event loops share it,
 * so an order sent on one connection never settles before a fill received on another. Each value
 * changes about once per epoch, so reads hit the cache.
 */
public final class EpochTracker {
  private final AtomicLong highestFillEpoch = new AtomicLong();
  private final AtomicLong highestOpenEpoch = new AtomicLong();
  private final AtomicLong lowestOpenEpoch = new AtomicLong(Long.MAX_VALUE);

  public long getHighestFillEpoch() {
    return highestFillEpoch.get();
  }

  /** Returns a lower bound on the epoch of every request that this gateway has forwarded. */
  public long getLowestOpenEpoch() {
    return lowestOpenEpoch.get();
  }

  public long getHighestOpenEpoch() {
    return highestOpenEpoch.get();
  }

  public void recordFillEpoch(long epoch) {
    if (epoch > highestFillEpoch.get()) {
      highestFillEpoch.accumulateAndGet(epoch, Math::max);
    }
  }

  public void recordOpenEpoch(long epoch) {
    highestOpenEpoch.accumulateAndGet(epoch, Math::max);
    lowestOpenEpoch.accumulateAndGet(epoch, Math::min);
  }

  /**
   * Adopts the fill epoch that a client claims, if some shard has opened it. Adopting a false claim
   * would make the shards seal their whole window.
   */
  public boolean tryAdoptFillEpoch(long claimedEpoch) {
    if (claimedEpoch > highestOpenEpoch.get()) {
      return false;
    }
    recordFillEpoch(claimedEpoch);
    return true;
  }
}
