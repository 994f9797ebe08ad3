package com.rivanne.client;

/**
 * Detects a silent gateway within 400 ms while a session awaits answers. It counts the ticks of
 * {@link SessionGroup}, so a pause of the client is not silence. Owned by the session's event loop.
 */
final class SilenceDetector {
  private static final int HEARTBEAT_TICKS = 1;
  // Longer than the 200 ms after which Linux first retransmits a lost segment.
  private static final int MIN_TIMEOUT_TICKS = 5;
  private static final int MAX_TIMEOUT_TICKS = 1 << 20;

  // After this long without a silence near the shortest timeout, that timeout applies again.
  private static final int STABLE_TICKS = 600;
  private static final int STANDBY_LEAD_TICKS = 2;

  private int timeoutTicks = MIN_TIMEOUT_TICKS;
  private int silentTicks;
  private int stableTicks;

  /** Counts a tick, which is silent if the session awaited answers and its gateway sent nothing. */
  void countTick(boolean silent) {
    silentTicks = silent ? silentTicks + 1 : 0;
    stableTicks = Math.min(stableTicks + 1, STABLE_TICKS);
    if (silentTicks >= MIN_TIMEOUT_TICKS) {
      stableTicks = 0;
    } else if (stableTicks == STABLE_TICKS) {
      timeoutTicks = MIN_TIMEOUT_TICKS;
    }
  }

  /** A gateway answers a heartbeat even while the shard of a request is silent. */
  boolean isHeartbeatDue() {
    return silentTicks == HEARTBEAT_TICKS;
  }

  /** Returns whether the timeout is near enough to start connecting to the next gateway. */
  boolean isStandbyDue() {
    return silentTicks >= HEARTBEAT_TICKS + timeoutTicks - STANDBY_LEAD_TICKS;
  }

  /**
   * Returns whether the heartbeat is overdue. The timeout then doubles, so that a distant or
   * overloaded gateway does not make the session reconnect again and again.
   */
  boolean checkTimeout() {
    if (silentTicks < HEARTBEAT_TICKS + timeoutTicks) {
      return false;
    }
    timeoutTicks = Math.min(2 * timeoutTicks, MAX_TIMEOUT_TICKS);
    silentTicks = 0;
    stableTicks = 0;
    return true;
  }
}
