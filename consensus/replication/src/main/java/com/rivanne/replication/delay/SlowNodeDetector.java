package com.rivanne.replication.delay;

import com.rivanne.transport.NodeEvent;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether this node is slow: its delay is far above that of most of its peers. So an
 * overload of all nodes makes none slow, and neither does one busy event loop. Thread-safe.
 *
 * <p>A node can look healthy only because it leads nothing. It therefore stays slow for a hold
 * time, which doubles with each relapse.
 *
 * <p>A node is <em>slow</em> once its delay has exceeded 5 ms plus four times the median of its
 * peers' delays for 300 ms, and until it has not for 5 s. That time doubles with each relapse, up
 * to 320 s. With 40 ms in place of the 5, 80 ms suffice, if the node has several event loops, and
 * two peers can share its leaders.
 */
public final class SlowNodeDetector {
  private static final long MIN_EXCESS_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int MIN_RATIO = 4;
  // Peers that slow down at the same time announce their delays meanwhile.
  private static final long CONFIRMATION_NS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long MIN_SEVERE_LATENESS_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long SEVERE_EXCESS_NS = TimeUnit.MILLISECONDS.toNanos(40);
  // Longer than the interval between two samples, so it takes a third severe one.
  private static final long SEVERE_CONFIRMATION_NS = TimeUnit.MILLISECONDS.toNanos(80);
  private static final long MIN_HOLD_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_HOLD_NS = TimeUnit.SECONDS.toNanos(320);

  private final long[] loopDelaysNs;
  private final long[] syncDelaysNs;
  private final Excess excess = new Excess(CONFIRMATION_NS);
  private final Excess severeExcess = new Excess(SEVERE_CONFIRMATION_NS);
  private volatile boolean isSlow;
  private long holdNs;
  private long lastSlowTimeNs;

  public SlowNodeDetector(int loopCount) {
    loopDelaysNs = new long[loopCount];
    syncDelaysNs = new long[loopCount];
  }

  public boolean isSlow() {
    return isSlow;
  }

  /** A sole loop, such as a ledger node's, may be this late by its own work. */
  public boolean isSevereLateness(long latenessNs) {
    return latenessNs >= MIN_SEVERE_LATENESS_NS && loopDelaysNs.length > 1;
  }

  /**
   * Returns the node's delay: the median of its loops' own delays, plus the longest of their syncs,
   * because they share one log and some may not write. With a {@code peerCount} of 1, syncs do not
   * count: every commit then waits for both logs, and a transfer would only overload that peer.
   */
  public synchronized long recordLoopDelays(
      int loopIndex, long loopDelayNs, long syncDelayNs, int peerCount) {
    loopDelaysNs[loopIndex] = loopDelayNs;
    syncDelaysNs[loopIndex] = peerCount == 1 ? 0 : syncDelayNs;
    return sortCopy(loopDelaysNs)[(loopDelaysNs.length - 1) / 2]
        + Arrays.stream(syncDelaysNs).max().orElseThrow();
  }

  /** {@code peerDelaysNs} has the delay that each connected peer last announced. */
  public synchronized void compareDelays(long nowNs, long delayNs, long[] peerDelaysNs) {
    long peerDelayNs =
        peerDelaysNs.length == 0 ? delayNs : sortCopy(peerDelaysNs)[peerDelaysNs.length / 2];
    long excessNs = delayNs - MIN_RATIO * peerDelayNs;
    boolean isConfirmed = excess.recordSample(nowNs, excessNs > MIN_EXCESS_NS);
    boolean isSevere =
        excessNs > SEVERE_EXCESS_NS && peerDelaysNs.length > 1 && loopDelaysNs.length > 1;
    if (severeExcess.recordSample(nowNs, isSevere) || isConfirmed) {
      if (!isSlow) {
        boolean isRelapse = nowNs - lastSlowTimeNs < 2 * MAX_HOLD_NS;
        holdNs = Math.clamp(isRelapse ? 2 * holdNs : 0, MIN_HOLD_NS, MAX_HOLD_NS);
        isSlow = true;
        NodeEvent.NODE_SLOW.logEvent(
            "delay_ms",
            TimeUnit.NANOSECONDS.toMillis(delayNs),
            "peer_delay_ms",
            TimeUnit.NANOSECONDS.toMillis(peerDelayNs));
      }
      lastSlowTimeNs = nowNs;
    } else if (isSlow && nowNs - lastSlowTimeNs > holdNs) {
      isSlow = false;
      NodeEvent.NODE_NO_LONGER_SLOW.logEvent();
    }
  }

  private static long[] sortCopy(long[] values) {
    return Arrays.stream(values).sorted().toArray();
  }

  private static final class Excess {
    private final long confirmationNs;
    private boolean isExceeding;
    private long startNs;

    Excess(long confirmationNs) {
      this.confirmationNs = confirmationNs;
    }

    /** Returns whether every sample has exceeded for at least {@code confirmationNs}. */
    boolean recordSample(long nowNs, boolean exceeds) {
      startNs = isExceeding ? startNs : nowNs;
      isExceeding = exceeds;
      return exceeds && nowNs - startNs >= confirmationNs;
    }
  }
}
