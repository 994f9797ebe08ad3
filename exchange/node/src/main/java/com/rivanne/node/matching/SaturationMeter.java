package com.rivanne.node.matching;

import com.rivanne.cluster.shard.Ping;

/**
 * Finds the leader that alone fills an event loop, so that a longer queue cannot make it serve
 * more. A gateway loop cannot tell, because it sees only its own share of the answers. Owned by
 * that event loop.
 */
final class SaturationMeter {
  // A leader with a backlog applies for 70 to 85% of the time, if other loops prepare its entries.
  private static final double MIN_APPLY_SHARE = 0.6;

  private long sampleTimeNs;
  private long elapsedNs;
  private int saturatedShard = Ping.NO_SHARD;

  SaturationMeter(long nowNs) {
    sampleTimeNs = nowNs;
  }

  /** Returns the saturated shard of the last sample, or {@link Ping#NO_SHARD}. */
  int getSaturatedShard() {
    return saturatedShard;
  }

  /** Starts a sample of the time since the previous call. */
  void startSample(long nowNs) {
    elapsedNs = nowNs - sampleTimeNs;
    sampleTimeNs = nowNs;
    saturatedShard = Ping.NO_SHARD;
  }

  /** Adds the time for which the leader of {@code shard} has applied entries in the sample. */
  void addApplyTime(int shard, long applyNs) {
    if ((double) applyNs > MIN_APPLY_SHARE * (double) elapsedNs) {
      saturatedShard = shard;
    }
  }
}
