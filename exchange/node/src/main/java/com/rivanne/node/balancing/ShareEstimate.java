package com.rivanne.node.balancing;

import java.util.concurrent.TimeUnit;

/**
 * One shard's share of a node's log bytes. It is averaged over seconds, because queues make short
 * windows erratic, and starts again when the shard stays far above it, as on news.
 *
 * <p>A shard that has got less than its share probably has a queue. The bytes that make up for that
 * deficit are no surge.
 */
final class ShareEstimate {
  static final int MIN_WINDOW_COUNT = 3;

  private static final long AVERAGING_NS = TimeUnit.SECONDS.toNanos(5);
  // At low rates, where windows are long, this lengthens the average.
  private static final double MAX_WINDOW_WEIGHT = 0.04;

  private final Surge lastingSurge = new Surge(0.08, TimeUnit.MILLISECONDS.toNanos(600));
  // A rise of this size overloads a shared loop at once, so it need not last as long.
  private final Surge steepSurge = new Surge(0.18, 0);
  private double meanShare;
  private long windowCount;
  private double deficitBytes;

  /**
   * The bytes of all shards between two samples.
   *
   * @param usualBytes {@code totalBytes}, or what the node appends on average in {@code durationNs}
   *     if that is more. A shard does not surge because the others stall.
   */
  record Window(long totalBytes, double usualBytes, long durationNs) {
    /** Returns this window's weight in an exponential moving average. */
    static double computeWeight(long durationNs) {
      return Math.min(MAX_WINDOW_WEIGHT, (double) durationNs / AVERAGING_NS);
    }
  }

  double getMeanShare() {
    return meanShare;
  }

  void scaleMeanShare(double factor) {
    meanShare *= factor;
  }

  /** Returns whether the average has only just started. */
  boolean isNew() {
    return windowCount <= 2 * MIN_WINDOW_COUNT;
  }

  /** Adds the shard's {@code byteCount} of {@code window}. */
  void addWindow(long byteCount, Window window) {
    double movingWeight = Window.computeWeight(window.durationNs());
    double excessBytes = (double) byteCount - meanShare * (double) window.totalBytes();
    double newBytes = (double) byteCount - Math.clamp(excessBytes, 0, deficitBytes);
    double rise = newBytes / window.usualBytes() - meanShare;
    deficitBytes = Math.max(0, (1 - movingWeight) * deficitBytes - excessBytes);
    double share = (double) byteCount / (double) window.totalBytes();
    if (windowCount >= MIN_WINDOW_COUNT
        && (tryRestartAverage(steepSurge, rise, share, window)
            || tryRestartAverage(lastingSurge, rise, share, window))) {
      return;
    }
    // An arithmetic mean that turns into an exponential moving average.
    double weight = Math.max(1.0 / (double) ++windowCount, movingWeight);
    meanShare += weight * (double) window.totalBytes() / window.usualBytes() * (share - meanShare);
  }

  private boolean tryRestartAverage(Surge surge, double rise, double share, Window window) {
    if (!surge.addWindow(rise, share, window.durationNs())) {
      return false;
    }
    meanShare = surge.shareSum / surge.windowCount;
    windowCount = Math.min(surge.windowCount, MIN_WINDOW_COUNT);
    deficitBytes = 0;
    steepSurge.clearWindows();
    lastingSurge.clearWindows();
    return true;
  }

  /**
   * The windows since the share rose by {@code minRise}. A stall leaves windows without the shard's
   * bytes, so the surge ends only once it lacks the rise of several windows.
   */
  private static final class Surge {
    private static final int MAX_STALLED_WINDOW_COUNT = 2;

    private final double minRise;
    private final long minDurationNs;
    private int windowCount;
    private int highWindowCount;
    private double riseSum;
    private double shareSum;
    private long durationNs;

    Surge(double minRise, long minDurationNs) {
      this.minRise = minRise;
      this.minDurationNs = minDurationNs;
    }

    /** Returns whether the surge is confirmed. */
    boolean addWindow(double rise, double share, long windowNs) {
      if (rise > minRise) {
        highWindowCount++;
      } else if (riseSum + rise <= minRise * (windowCount + 1 - MAX_STALLED_WINDOW_COUNT)
          || windowCount == 0) {
        clearWindows();
        return false;
      }
      windowCount++;
      riseSum += rise;
      shareSum += share;
      durationNs += windowNs;
      return highWindowCount >= MIN_WINDOW_COUNT
          && riseSum > minRise * windowCount
          && durationNs >= minDurationNs;
    }

    void clearWindows() {
      windowCount = 0;
      highWindowCount = 0;
      riseSum = 0;
      shareSum = 0;
      durationNs = 0;
    }
  }
}
