package com.rivanne.node.matching;

/**
 * What a shard's leader has done since its term began, or in some interval. A leader is <i>hot</i>
 * if it could soon fill its event loop alone. Offloading does not change either count, so it cannot
 * end the condition that started it.
 *
 * @param requestCount the requests that it has received
 * @param applyNs the time that it has spent applying them
 */
record LeaderLoad(long requestCount, long applyNs) {
  static final LeaderLoad NONE = new LeaderLoad(0, 0);

  // Admission and sockets take a little more time than applying does.
  private static final double MIN_APPLY_SHARE = 0.4;
  private static final double MIN_LASTING_APPLY_SHARE = 0.32;
  // Of the rate that alone makes a leader hot.
  private static final double MIN_LASTING_RATE_SHARE = 0.8;
  private static final double MIN_RATE_SHARE = 0.25;

  LeaderLoad subtractLoad(LeaderLoad earlier) {
    return new LeaderLoad(requestCount - earlier.requestCount, applyNs - earlier.applyNs);
  }

  /** Returns whether this load of {@code elapsedNs} makes a leader hot, or keeps it so. */
  boolean isHot(long elapsedNs, int hotRequestsPerSecond, boolean wasHot) {
    double applyShare = (double) applyNs / (double) elapsedNs;
    return getRateShare(elapsedNs, hotRequestsPerSecond) >= (wasHot ? MIN_LASTING_RATE_SHARE : 1)
        || (isLarge(elapsedNs, hotRequestsPerSecond)
            && applyShare >= (wasHot ? MIN_LASTING_APPLY_SHARE : MIN_APPLY_SHARE));
  }

  /** Returns false for a shard so small that only a stall could make it look hot. */
  private boolean isLarge(long elapsedNs, int hotRequestsPerSecond) {
    return getRateShare(elapsedNs, hotRequestsPerSecond) >= MIN_RATE_SHARE;
  }

  private double getRateShare(long elapsedNs, int hotRequestsPerSecond) {
    return 1e9 * (double) requestCount / (double) elapsedNs / hotRequestsPerSecond;
  }
}
