package com.rivanne.node.clock;

import com.rivanne.transport.EventLoop;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A node's wall clock, bounded by the median of its peers' clocks. Between two samples, a peer's
 * clock advances with this node's monotonic clock. Thread-safe.
 *
 * <p>The median is that of the matching and ledger nodes. Until most of them have answered it once,
 * a node only lowers its stamps.
 */
public final class ClusterClock {
  // Above the error of a sample, so that synchronized nodes use their own clocks.
  private static final long MAX_DEVIATION_US = TimeUnit.SECONDS.toMicros(1);
  private static final long MAX_SAMPLE_AGE_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_AGREEING_DIFFERENCE_US = TimeUnit.SECONDS.toMicros(5);

  private final EventLoop monotonicClock;
  private final JumpFilter jumpFilter;
  private volatile Estimate estimate;
  // As estimate, of the peers' filtered times.
  private volatile Estimate filteredEstimate;
  private volatile List<GroupSamples> groups = List.of();

  /**
   * A peer's wall time, this node's monotonic time at its receipt, and the jump that the peer's
   * {@link JumpFilter} withholds. It stands for {@code nodeCount} peers.
   */
  record Sample(long wallTimeUs, long receiptTimeNs, long pendingJumpUs, int nodeCount) {
    Sample(long wallTimeUs, long receiptTimeNs) {
      this(wallTimeUs, receiptTimeNs, 0, 1);
    }

    Sample removePendingJump() {
      return new Sample(wallTimeUs - pendingJumpUs, receiptTimeNs, 0, nodeCount);
    }

    Sample withNodeCount(int count) {
      return new Sample(wallTimeUs, receiptTimeNs, pendingJumpUs, count);
    }

    boolean isLaterThan(Sample other) {
      return receiptTimeNs - other.receiptTimeNs > 0;
    }

    long getOffsetUs() {
      return wallTimeUs - TimeUnit.NANOSECONDS.toMicros(receiptTimeNs);
    }
  }

  /** The samples of those replicas of a Raft group that have ever answered. */
  record GroupSamples(List<Sample> samples, boolean includesThisNode, int replicaCount) {}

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
    jumpFilter = new JumpFilter(monotonicClock);
    estimate = new Estimate(peerCount, List.of(), 0, 0, 0);
    filteredEstimate = estimate;
  }

  /** Returns the microseconds since 1970 UTC. Call on {@code loop}. */
  public long getTimeUs(EventLoop loop) {
    return limitTime(loop.getWallTimeUs(), estimate);
  }

  /** As {@link #getTimeUs}, without the jumps that each node's {@link JumpFilter} withholds. */
  public long getStampTimeUs(EventLoop loop) {
    return limitTime(jumpFilter.filterTime(loop.getWallTimeUs()), filteredEstimate);
  }

  private long limitTime(long wallTimeUs, Estimate current) {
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
    return 2 * countAgreeingClocks(current.samples(), true, timeUs, loop) > current.peerCount() + 1;
  }

  /**
   * As {@link #isConfirmed}, but also true if most clocks that answer show that time, and among
   * them a majority of every Raft group. So the loss of nodes that all groups tolerate is no
   * obstacle.
   */
  public boolean isConfirmedByGroups(long timeUs, EventLoop loop) {
    if (isConfirmed(timeUs, loop)) {
      return true;
    }
    List<Sample> samples = estimate.samples();
    long nowNs = monotonicClock.getTimeNs();
    int answeringCount = 1 + countNodes(samples.stream().filter(sample -> isRecent(sample, nowNs)));
    List<GroupSamples> currentGroups = groups;
    return 2 * countAgreeingClocks(samples, true, timeUs, loop) > answeringCount
        && !currentGroups.isEmpty()
        && currentGroups.stream()
            .allMatch(
                group ->
                    2 * countAgreeingClocks(group.samples(), group.includesThisNode(), timeUs, loop)
                        > group.replicaCount());
  }

  void setGroupSamples(List<GroupSamples> value) {
    groups = value;
  }

  private int countAgreeingClocks(
      List<Sample> samples, boolean includesThisNode, long timeUs, EventLoop loop) {
    long nowNs = monotonicClock.getTimeNs();
    long offsetUs = getOffsetUs(timeUs);
    return countNodes(
            samples.stream()
                .filter(
                    sample -> isRecent(sample, nowNs) && isClose(sample.getOffsetUs(), offsetUs)))
        + (includesThisNode && isClose(loop.getWallTimeUs(), timeUs) ? 1 : 0);
  }

  /** Replaces the samples with the latest one of each peer that has ever answered. */
  void setSamples(Collection<Sample> samples, int peerCount) {
    jumpFilter.sampleClock();
    estimate = createEstimate(samples, peerCount);
    filteredEstimate =
        createEstimate(samples.stream().map(Sample::removePendingJump).toList(), peerCount);
  }

  private long getOffsetUs(long timeUs) {
    return timeUs - TimeUnit.NANOSECONDS.toMicros(monotonicClock.getTimeNs());
  }

  private Estimate createEstimate(Collection<Sample> samples, int peerCount) {
    if (samples.isEmpty()) {
      return new Estimate(peerCount, List.of(), 0, 0, 0);
    }
    long nowNs = monotonicClock.getTimeNs();
    // Between these bounds, this node's clock is the lower median of all. Unreachable peers count,
    // or a minority of reachable ones could outvote it.
    List<Sample> sortedSamples =
        samples.stream().sorted(Comparator.comparingLong(Sample::getOffsetUs)).toList();
    int sampledCount = countNodes(samples.stream());
    // A peer that has never answered supports no later time.
    int lowerIndex = Math.max(0, peerCount / 2 - 1) - (peerCount - sampledCount);
    long lowerOffsetUs = findOffsetUs(sortedSamples, Math.max(0, lowerIndex));
    long lowerBoundEndNs = nowNs;
    List<Sample> recentSamples =
        sortedSamples.stream().filter(next -> isRecent(next, nowNs)).toList();
    int recentCount = countNodes(recentSamples.stream());
    // Two recent samples must support a time that is later than this node's.
    if (lowerIndex >= 0 && recentCount >= 2) {
      lowerOffsetUs = Math.min(lowerOffsetUs, findOffsetUs(recentSamples, recentCount - 2));
      lowerBoundEndNs = findOldestTimeNs(recentSamples, nowNs) + MAX_SAMPLE_AGE_NS;
    }
    return new Estimate(
        peerCount,
        sortedSamples,
        lowerOffsetUs,
        findOffsetUs(sortedSamples, sampledCount / 2),
        lowerBoundEndNs);
  }

  private static int countNodes(Stream<Sample> samples) {
    return samples.mapToInt(Sample::nodeCount).sum();
  }

  /** Returns the offset of the node at {@code nodeIndex}, in the order of {@code sortedSamples}. */
  private static long findOffsetUs(List<Sample> sortedSamples, int nodeIndex) {
    int endIndex = 0;
    for (Sample sample : sortedSamples) {
      endIndex += sample.nodeCount();
      if (nodeIndex < endIndex) {
        return sample.getOffsetUs();
      }
    }
    throw new IndexOutOfBoundsException(nodeIndex);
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
