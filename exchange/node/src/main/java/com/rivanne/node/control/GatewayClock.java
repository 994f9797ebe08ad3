package com.rivanne.node.control;

/**
 * Converts times of a gateway's monotonic clock to this loop's, from the pings of one link. A frame
 * that is read late does not affect the result. Owned by a matching loop.
 */
final class GatewayClock {
  // Two clocks that NTP slews in opposite directions differ by at most 1 part in 1,000.
  private static final long DRIFT_DIVISOR = 1_000;

  // Local time minus gateway time, plus the shortest recent delay of a ping.
  private long offsetNs;
  private long lastPingTimeNs;
  private boolean calibrated;

  void addPing(long gatewayTimeNs, long nowNs) {
    long maxOffsetNs = nowNs - gatewayTimeNs;
    // A gateway pings only after the previous answer. This bound follows a clock that has stopped.
    long minOffsetNs = lastPingTimeNs - gatewayTimeNs;
    long driftedOffsetNs = offsetNs + (nowNs - lastPingTimeNs) / DRIFT_DIVISOR;
    offsetNs =
        calibrated ? Math.min(maxOffsetNs, Math.max(minOffsetNs, driftedOffsetNs)) : maxOffsetNs;
    lastPingTimeNs = nowNs;
    calibrated = true;
  }

  /** Returns the local time of a past event, which is at most {@code nowNs}. */
  long convertTimeNs(long gatewayTimeNs, long nowNs) {
    return calibrated ? nowNs - Math.max(0, nowNs - gatewayTimeNs - offsetNs) : nowNs;
  }
}
