package com.rivanne.raft;

/**
 * How long a follower waits for its leader's next message. The election timeout must cover the
 * interval between heartbeats and the leader's pauses. A busy leader without pauses needs neither
 * margin, so the timeout shrinks with the longest recent gap between messages. See
 * journal/decisions/consensus/failover-at-peak.md.
 *
 * <p>A follower's timeout is {@code election_timeout_ms}, less 50 ms for each 10 ms by which the
 * longest recent gap between its leader's messages is under 70 ms. It shrinks by at most 100 ms,
 * and not below 250 ms. So by default a busy shard waits 250 ms, and an idle one, or one whose
 * leader has paused in the last seconds, 350 ms. Timeouts count ticks of the follower's loop, so
 * its own pauses do not count.
 */
final class LeaderTimeout {
  private static final int MIN_TIMEOUT_TICKS = 25;
  // A fixed amount, so a timeout that was raised for a slow machine stays nearly as long.
  private static final int MAX_REDUCTION_TICKS = 10;
  // Each tick by which the longest gap is below this one reduces the timeout.
  private static final int FULL_TIMEOUT_GAP_TICKS = 7;
  private static final int REDUCTION_TICKS_PER_GAP_TICK = 5;
  // Bounds the time for which one outage keeps the timeout at its maximum.
  private static final int MAX_GAP_TICKS = 12;
  private static final int GAP_DECAY_INTERVAL_TICKS = 100;

  private final int electionTicks;
  // Decays by one tick in each GAP_DECAY_INTERVAL_TICKS.
  private long longestGapTicks = MAX_GAP_TICKS;
  private long nextDecayTick = GAP_DECAY_INTERVAL_TICKS;
  private long lastMessageTick;

  LeaderTimeout(int electionTicks) {
    this.electionTicks = electionTicks;
  }

  /** Records a message from any leader, and returns the tick at which that leader is overdue. */
  long recordMessage(long currentTick) {
    long gapTicks = Math.min(currentTick - lastMessageTick, MAX_GAP_TICKS);
    lastMessageTick = currentTick;
    if (gapTicks >= longestGapTicks || currentTick >= nextDecayTick) {
      longestGapTicks = Math.max(gapTicks, longestGapTicks - 1);
      nextDecayTick = currentTick + GAP_DECAY_INTERVAL_TICKS;
    }
    long reductionTicks =
        Math.min(
            REDUCTION_TICKS_PER_GAP_TICK * (FULL_TIMEOUT_GAP_TICKS - longestGapTicks),
            electionTicks - MIN_TIMEOUT_TICKS);
    return currentTick + electionTicks - Math.clamp(reductionTicks, 0, MAX_REDUCTION_TICKS);
  }
}
