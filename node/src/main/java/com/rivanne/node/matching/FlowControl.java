package com.rivanne.node.matching;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.collections.IntArrayQueue;

/**
 * Keeps an overloaded leader from proposing faster than its replicas apply. Its other requests wait
 * outside the log, where they delay no seal and need no replay. Owned by the shard's event loop.
 *
 * <ul>
 *   <li>The leader's own unapplied entries are limited to what it applied in about the last 200 ms.
 *   <li>While the slowest follower lags by more than {@link #WINDOW_BYTES}, the leader gets one
 *       byte of credit for every two that the follower applies. A follower that is n bytes outside
 *       the window is therefore inside it after it has applied 2n, whatever its speed.
 * </ul>
 *
 * <p>One slow machine must not slow the venue. So a shard that keeps up with its clients needs no
 * credit, and a leader that mostly waits for credit does without for {@link #MAX_EXCESS_WAIT_NS}.
 */
final class FlowControl {
  // Half of the backlog at which a replica reports that it is recovering.
  static final long WINDOW_BYTES = 2 << 20;
  static final long MAX_UNAPPLIED_BYTES = WINDOW_BYTES / 2;
  static final long MIN_OVERLOAD_NS = TimeUnit.SECONDS.toNanos(5);
  static final long MAX_EXCESS_WAIT_NS = TimeUnit.SECONDS.toNanos(30);

  private static final long MIN_UNAPPLIED_BYTES = 48 << 10;
  private static final long APPLIED_BYTES_DECAY_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long OVERLOAD_QUEUE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);
  // One stall, such as a lost quorum, counts as at most this much overload.
  private static final long MAX_SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LongSupplier followerLagBytes;

  private final IntArrayQueue unappliedEntrySizes = new IntArrayQueue();
  private long unappliedBytes;
  private long recentlyAppliedBytes;
  private long applyTimeNs;

  private long sampleTimeNs;
  // The time above OVERLOAD_QUEUE_DELAY_NS minus the time below it.
  private long overloadNs;
  // The time that the leader was idle for lack of credit minus all other time.
  private long excessWaitNs;
  private boolean waitingForCredit;
  private boolean ignoringFollowers;
  private long previousLagBytes;
  private long creditBytes;

  FlowControl(LongSupplier followerLagBytes, long nowNs) {
    this.followerLagBytes = followerLagBytes;
    applyTimeNs = nowNs;
    sampleTimeNs = nowNs;
  }

  /** {@code queueDelayNs} is the age of the oldest request that has no result yet. */
  boolean admitProposal(long nowNs, long queueDelayNs) {
    recordSample(nowNs, queueDelayNs);
    boolean admitted =
        unappliedBytes < Math.min(MAX_UNAPPLIED_BYTES, MIN_UNAPPLIED_BYTES + recentlyAppliedBytes)
            && (!needsCredit() || refreshCredit());
    waitingForCredit = !admitted && unappliedBytes == 0;
    return admitted;
  }

  void recordProposal(int entryBytes) {
    unappliedEntrySizes.addInt(entryBytes);
    unappliedBytes += entryBytes;
    previousLagBytes += entryBytes;
    creditBytes = Math.max(0, creditBytes) - entryBytes;
  }

  /** Records that the leader has applied its oldest proposal. */
  void recordApplied(long nowNs) {
    int entryBytes = unappliedEntrySizes.removeInt();
    unappliedBytes -= entryBytes;
    long elapsedNs = nowNs - applyTimeNs;
    applyTimeNs = nowNs;
    recentlyAppliedBytes =
        recentlyAppliedBytes * APPLIED_BYTES_DECAY_NS / (APPLIED_BYTES_DECAY_NS + elapsedNs)
            + entryBytes;
  }

  private void recordSample(long nowNs, long queueDelayNs) {
    long elapsedNs = nowNs - sampleTimeNs;
    sampleTimeNs = nowNs;
    long overloadChangeNs =
        queueDelayNs > OVERLOAD_QUEUE_DELAY_NS ? Math.min(elapsedNs, MAX_SAMPLE_NS) : -elapsedNs;
    overloadNs = Math.clamp(overloadNs + overloadChangeNs, 0, 2 * MIN_OVERLOAD_NS);
    excessWaitNs = Math.max(0, excessWaitNs + (waitingForCredit ? elapsedNs : -elapsedNs));
    ignoringFollowers = excessWaitNs > (ignoringFollowers ? 0 : MAX_EXCESS_WAIT_NS);
    if (!needsCredit()) {
      previousLagBytes = 0;
    }
  }

  private boolean needsCredit() {
    return overloadNs >= MIN_OVERLOAD_NS && !ignoringFollowers;
  }

  /** Adds the credit for the followers' progress, and returns whether they allow a proposal. */
  private boolean refreshCredit() {
    long lagBytes = followerLagBytes.getAsLong();
    long progressBytes = Math.max(0, previousLagBytes - lagBytes);
    previousLagBytes = lagBytes;
    boolean insideWindow = lagBytes <= WINDOW_BYTES;
    creditBytes = insideWindow ? 0 : Math.min(WINDOW_BYTES, creditBytes + progressBytes / 2);
    return insideWindow || creditBytes > 0;
  }
}
