package com.rivanne.node.clock;

import com.rivanne.transport.EventLoop;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * A node's wall clock, bounded by the median of its peers' clocks. Between two samples, a peer's
 * clock advances with this node's monotonic clock. Thread-safe.
 */
public final class ClusterClock {
  // Above the error of a sample, so that synchronized nodes use their own clocks.
  private static final long MAX_DEVIATION_US = TimeUnit.SECONDS.toMicros(1);
  private static final long MAX_SAMPLE_AGE_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_AGREEING_DIFFERENCE_US = TimeUnit.SECONDS.toMicros(5);

  private final EventLoop monotonicClock;
  private volatile Estimate estimate;
  // The offset from the monotonic time that a majority first confirmed.
  private volatile OptionalLong initialOffsetUs = OptionalLong.empty();

  /** A peer's wall time, and this node's monotonic time at its receipt. */
  record Sample(long wallTimeUs, long receiptTimeNs) {
    long getOffsetUs() {
      return wallTimeUs - TimeUnit.NANOSECONDS.toMicros(receiptTimeNs);
    }
  }

  /** The bounds are offsets from the monotonic time, and mean nothing without {@code samples}. */
  private record Estimate(
      int peerCount,
      List<Sample> samples,
      long lowerOffsetUs,
      long upperOffsetUs,
      long lowerBoundEndNs) {}

  /** Creates a clock that is unbounded until {@link #setSamples}. */
  public ClusterClock(EventLoop monotonicClock, int peerCount) {
    this.monotonicClock = monotonicClock;
    estimate = new Estimate(peerCount, List.of(), 0, 0, 0);
  }

  /** Returns the microseconds since 1970 UTC. Call on {@code loop}. */
  public long getTimeUs(EventLoop loop) {
    Estimate current = estimate;
    long wallTimeUs = loop.getWallTimeUs();
    if (current.samples().isEmpty()) {
      return wallTimeUs;
    }
    long nowNs = monotonicClock.getTimeNs();
    long nowUs = TimeUnit.NANOSECONDS.toMicros(nowNs);
    if (wallTimeUs > nowUs + current.upperOffsetUs() + MAX_DEVIATION_US) {
      return nowUs + current.upperOffsetUs();
    }
    // Old samples must not raise the time, because the monotonic clock may have jumped too.
    return wallTimeUs < nowUs + current.lowerOffsetUs() - MAX_DEVIATION_US
            && nowNs - current.lowerBoundEndNs() < 0
        ? nowUs + current.lowerOffsetUs()
        : wallTimeUs;
  }

  /** Returns whether the clocks of a majority of all nodes show about {@code timeUs} now. */
  public boolean isConfirmed(long timeUs, EventLoop loop) {
    Estimate current = estimate;
    long nowNs = monotonicClock.getTimeNs();
    long offsetUs = getOffsetUs(timeUs);
    long agreeingCount =
        current.samples().stream()
            .filter(sample -> isRecent(sample, nowNs) && isClose(sample.getOffsetUs(), offsetUs))
            .count();
    return 2 * (agreeingCount + (isClose(loop.getWallTimeUs(), timeUs) ? 1 : 0))
        > current.peerCount() + 1;
  }

  /** As {@link #isConfirmed}, unless the clocks have jumped forward since they first agreed. */
  public boolean isConfirmedWithoutJumpForward(long timeUs, EventLoop loop) {
    OptionalLong firstOffsetUs = initialOffsetUs;
    return firstOffsetUs.isPresent()
        && getOffsetUs(timeUs) - firstOffsetUs.getAsLong() <= MAX_AGREEING_DIFFERENCE_US
        && isConfirmed(timeUs, loop);
  }

  /**
   * Returns the later of {@code timeUs} and the first confirmed time plus the monotonic time since.
   * That is the latter after a jump back that no jump forward explains.
   */
  public long compensateJumpsBack(long timeUs) {
    long offsetUs = getOffsetUs(timeUs);
    return timeUs + Math.max(0, initialOffsetUs.orElse(offsetUs) - offsetUs);
  }

  /** Replaces the samples with the latest one of each peer that has ever answered. */
  void setSamples(Collection<Sample> samples, int peerCount) {
    updateEstimate(samples, peerCount);
    long timeUs = getTimeUs(monotonicClock);
    if (initialOffsetUs.isEmpty() && isConfirmed(timeUs, monotonicClock)) {
      initialOffsetUs = OptionalLong.of(getOffsetUs(timeUs));
    }
  }

  private long getOffsetUs(long timeUs) {
    return timeUs - TimeUnit.NANOSECONDS.toMicros(monotonicClock.getTimeNs());
  }

  private void updateEstimate(Collection<Sample> samples, int peerCount) {
    if (samples.isEmpty()) {
      estimate = new Estimate(peerCount, List.of(), 0, 0, 0);
      return;
    }
    long nowNs = monotonicClock.getTimeNs();
    // Between these bounds, this node's clock is the lower median of all. Unreachable peers count,
    // or a minority of reachable ones could outvote it.
    long[] offsetsUs = sortOffsets(samples);
    // A peer that has never answered supports no later time.
    int lowerIndex = Math.max(0, peerCount / 2 - 1) - (peerCount - offsetsUs.length);
    long lowerOffsetUs = offsetsUs[Math.max(0, lowerIndex)];
    long lowerBoundEndNs = nowNs;
    List<Sample> recentSamples = samples.stream().filter(next -> isRecent(next, nowNs)).toList();
    // Two recent samples must support a time that is later than this node's.
    if (lowerIndex >= 0 && recentSamples.size() >= 2) {
      lowerOffsetUs = Math.min(lowerOffsetUs, sortOffsets(recentSamples)[recentSamples.size() - 2]);
      lowerBoundEndNs = findOldestTimeNs(recentSamples, nowNs) + MAX_SAMPLE_AGE_NS;
    }
    estimate =
        new Estimate(
            peerCount,
            List.copyOf(samples),
            lowerOffsetUs,
            offsetsUs[offsetsUs.length / 2],
            lowerBoundEndNs);
  }

  private static long[] sortOffsets(Collection<Sample> samples) {
    return samples.stream().mapToLong(Sample::getOffsetUs).sorted().toArray();
  }

  private static long findOldestTimeNs(List<Sample> samples, long nowNs) {
    return nowNs + samples.stream().mapToLong(next -> next.receiptTimeNs() - nowNs).min().orElse(0);
  }

  private static boolean isRecent(Sample sample, long nowNs) {
    return nowNs - sample.receiptTimeNs() < MAX_SAMPLE_AGE_NS;
  }

  private static boolean isClose(long firstUs, long secondUs) {
    return Math.abs(firstUs - secondUs) <= MAX_AGREEING_DIFFERENCE_US;
  }
}
