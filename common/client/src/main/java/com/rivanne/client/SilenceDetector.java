package com.rivanne.client;

/**
 * Detects a silent gateway within 400 ms while a session awaits answers, and 100 ms sooner if
 * frames had been arriving steadily. It counts the ticks of {@link SessionGroup}, so a pause of the
 * client is not silence. Owned by the session's event loop.
 */
final class SilenceDetector {
  private static final int HEARTBEAT_TICKS = 1;
  private static final int MIN_TIMEOUT_TICKS = 5;
  private static final int MAX_TIMEOUT_TICKS = 1 << 20;

  // After this long without a silence near the shortest timeout, that timeout applies again.
  private static final int STABLE_TICKS = 600;
  // A gateway that has sent a frame in each of this many ticks is neither distant nor stalling.
  private static final int STREAMING_TICKS = 40;
  private static final int STREAMING_REDUCTION_TICKS = 2;

  private int timeoutTicks = MIN_TIMEOUT_TICKS;
  private int silentTicks;
  private int stableTicks;
  // The consecutive ticks with a frame before the current silence.
  private int streamingTicks;

  /** Counts a tick, which is silent if the session awaited answers and got no frame. */
  void countTick(boolean awaitedAnswers, boolean receivedFrame) {
    boolean silent = awaitedAnswers && !receivedFrame;
    if (!silent) {
      streamingTicks =
          receivedFrame && silentTicks == 0 ? Math.min(streamingTicks + 1, STREAMING_TICKS) : 0;
    }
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

  /** Returns whether steady frames have stopped for so long that a timeout is likely. */
  boolean isStandbyDue() {
    return streamingTicks == STREAMING_TICKS && silentTicks > HEARTBEAT_TICKS;
  }

  /**
   * Returns whether the heartbeat is overdue. The timeout then doubles, so that a distant or
   * overloaded gateway does not make the session reconnect again and again.
   */
  boolean checkTimeout() {
    int reductionTicks = streamingTicks == STREAMING_TICKS ? STREAMING_REDUCTION_TICKS : 0;
    if (silentTicks < HEARTBEAT_TICKS + timeoutTicks - reductionTicks) {
      return false;
    }
    timeoutTicks = Math.min(2 * timeoutTicks, MAX_TIMEOUT_TICKS);
    silentTicks = 0;
    stableTicks = 0;
    streamingTicks = 0;
    return true;
  }
}
