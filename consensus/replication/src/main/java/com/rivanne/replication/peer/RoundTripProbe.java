package com.rivanne.replication.peer;

import com.rivanne.replication.delay.DelayWindow;

/**
 * Times one probe at a time on a connection. Only the excess over its shortest round trip counts,
 * so that distance is no delay. Owned by the event loop.
 */
final class RoundTripProbe {
  private final DelayWindow delays = new DelayWindow();
  private long minRoundTripNs = Long.MAX_VALUE;
  private long sendTimeNs;
  private boolean isInFlight;

  /** Returns false if the previous probe is unanswered. */
  boolean tryStartProbe(long nowNs) {
    if (isInFlight) {
      return false;
    }
    isInFlight = true;
    sendTimeNs = nowNs;
    return true;
  }

  void onEcho(long nowNs) {
    isInFlight = false;
    minRoundTripNs = Math.min(minRoundTripNs, nowNs - sendTimeNs);
    delays.recordDelay(nowNs, nowNs - sendTimeNs - minRoundTripNs);
  }

  /** Returns whether the peer is silent, so that the lack of samples means nothing. */
  boolean isOverdue(long nowNs, long timeoutNs) {
    return isInFlight && nowNs - sendTimeNs > timeoutNs;
  }

  long computeDelayNs(long nowNs) {
    return delays.computeMeanNs(nowNs);
  }
}
