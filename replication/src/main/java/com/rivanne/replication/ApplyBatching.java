package com.rivanne.replication;

import com.rivanne.cluster.ClusterConfig;

/**
 * Decides when a replica runs its state machine. No order waits for a shard's follower to apply, so
 * it lets entries accumulate and loads the shard into the CPU cache once for all of them. Leaders
 * never wait, nor do the ledger's followers, which serve nets. Owned by the event loop.
 */
final class ApplyBatching {
  // About a millisecond of work, for which the loop's other groups wait.
  private static final long BATCH_BYTES = 24 << 10;
  private static final int MAX_DELAY_TICKS = 3;

  private final int nodeId;
  private final boolean isLedger;
  private int lastLeaderId = Replica.NO_LEADER;
  private int tickPhase;
  private boolean due;

  ApplyBatching(int nodeId, int groupId) {
    this.nodeId = nodeId;
    isLedger = groupId == ClusterConfig.LEDGER_GROUP_ID;
    // Spreads the groups of one loop over the ticks.
    tickPhase = groupId % MAX_DELAY_TICKS;
  }

  void onTick() {
    tickPhase = (tickPhase + 1) % MAX_DELAY_TICKS;
    due |= tickPhase == 0;
  }

  boolean isDue(int leaderId, long backlogBytes) {
    boolean isSteadyFollower = leaderId != nodeId && leaderId == lastLeaderId;
    return due || isLedger || !isSteadyFollower || backlogBytes >= BATCH_BYTES;
  }

  /** Records a run. One that left committed entries unapplied continues without a delay. */
  void recordRun(int leaderId, boolean hasBacklog) {
    lastLeaderId = leaderId;
    due = hasBacklog;
  }
}
