package com.rivanne.node.matching;

/**
 * What a shard's leader has done since its term began, or in some interval. A leader is <i>hot</i>
 * if it could soon fill its event loop alone. Offloading hardly changes any count, so it cannot end
 * the condition that started it.
 *
 * @param requestCount the requests that it has received
 * @param applyNs the time that it has spent applying them
 * @param admissionNs the time that any loop has spent making entries of them
 */
record LeaderLoad(long requestCount, long applyNs, long admissionNs) {
  static final LeaderLoad NONE = new LeaderLoad(0, 0, 0);

  // Admission and sockets take a little more time than applying does.
  private static final double MIN_APPLY_SHARE = 0.4;
  // Of both together. With IDs that do not rise, admission alone takes longer than applying.
  private static final double MIN_WORK_SHARE = 2;
  // Of the thresholds that make a leader hot.
  private static final double LASTING_FACTOR = 0.8;
  // Of the rate that alone makes a leader hot.
  private static final double MIN_RATE_SHARE = 0.25;

  LeaderLoad subtractLoad(LeaderLoad earlier) {
    return new LeaderLoad(
        requestCount - earlier.requestCount,
        applyNs - earlier.applyNs,
        admissionNs - earlier.admissionNs);
  }

  /** Returns whether this load of {@code elapsedNs} makes a leader hot, or keeps it so. */
  boolean isHot(long elapsedNs, int hotRequestsPerSecond, boolean wasHot) {
    double applyShare = (double) applyNs / (double) elapsedNs;
    double workShare = (double) (applyNs + admissionNs) / (double) elapsedNs;
    double factor = wasHot ? LASTING_FACTOR : 1;
    return getRateShare(elapsedNs, hotRequestsPerSecond) >= factor
        || (isLarge(elapsedNs, hotRequestsPerSecond)
            && (applyShare >= factor * MIN_APPLY_SHARE || workShare >= factor * MIN_WORK_SHARE));
  }

  /** Returns false for a shard so small that only a stall could make it look hot. */
  private boolean isLarge(long elapsedNs, int hotRequestsPerSecond) {
    return getRateShare(elapsedNs, hotRequestsPerSecond) >= MIN_RATE_SHARE;
  }

  private double getRateShare(long elapsedNs, int hotRequestsPerSecond) {
    return 1e9 * (double) requestCount / (double) elapsedNs / hotRequestsPerSecond;
  }
}
