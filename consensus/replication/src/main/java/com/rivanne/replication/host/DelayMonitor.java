package com.rivanne.replication.host;

import com.rivanne.replication.delay.DelayWindow;
import com.rivanne.replication.delay.SlowNodeDetector;
import com.rivanne.replication.leadership.LeadershipPolicy;
import com.rivanne.replication.loop.LoopContext;
import com.rivanne.replication.peer.PeerChannel;

/**
 * Gives the {@link SlowNodeDetector} the delays of one event loop: the lateness of its timer, the
 * round trip to its fastest peer, and the duration of its syncs. These show a lack of CPU time,
 * packet loss and a slow disk. Owned by the event loop.
 *
 * <p>Every 50 ms, each event loop samples the lateness of its timer, a sync of the log, and the
 * round trips of its two connections to each peer, beyond their shortest. Each is averaged over 1.5
 * s without its longest sample, so one pause has no effect. A loop's delay is its lateness plus its
 * fastest peer's round trips. A node's is the median of its loops plus the sync. While a loop's
 * last two samples of lateness are both severe, its delay is at least the shorter of them. An
 * oversubscribed host samples the round trips every 500 ms.
 */
final class DelayMonitor {
  private static final int OVERSUBSCRIBED_CHECKS_PER_PROBE = 10;

  private final LoopContext context;
  private final int checksPerProbe;
  private final DelayWindow lateness = new DelayWindow();
  private long previousTimeNs;
  private long previousLatenessNs;
  private long checkCount;

  DelayMonitor(LoopContext context) {
    this.context = context;
    checksPerProbe = context.host().isOversubscribed() ? OVERSUBSCRIBED_CHECKS_PER_PROBE : 1;
    previousTimeNs = context.loop().getTimeNs();
  }

  /** Returns the time of the last call of {@link #checkDelays}. */
  long getCheckTimeNs() {
    return previousTimeNs;
  }

  /**
   * Call once in each {@link LeadershipPolicy#CHECK_INTERVAL_MS}.
   *
   * @param scheduledNs the sum of the delays of the timers since the last call
   */
  void checkDelays(long scheduledNs) {
    long nowNs = context.loop().getTimeNs();
    long latenessNs = nowNs - previousTimeNs - scheduledNs;
    lateness.recordDelay(nowNs, latenessNs);
    long repeatedLatenessNs = Math.min(latenessNs, previousLatenessNs);
    previousLatenessNs = latenessNs;
    previousTimeNs = nowNs;
    if (checkCount++ % checksPerProbe != 0) {
      return;
    }
    // The mean of the round trips assumes a sample at each check.
    long loopDelayNs =
        lateness.computeMeanNs(nowNs) + checksPerProbe * context.network().computeNetworkDelayNs();
    SlowNodeDetector detector = context.leadershipFlags().getSlowNodeDetector();
    if (detector.isSevereLateness(repeatedLatenessNs)) {
      loopDelayNs = Math.max(loopDelayNs, repeatedLatenessNs);
    }
    long[] peerDelaysNs = context.network().listPeerDelaysNs();
    long nodeDelayNs =
        detector.recordLoopDelays(
            context.loopIndex(),
            loopDelayNs,
            context.disk().computeSyncDelayNs(),
            peerDelaysNs.length);
    // A node that is still catching up can neither commit in place of a slow peer nor lead for it.
    boolean hasCaughtUp = context.leadershipFlags().hasCaughtUp();
    context.network().sendProbes(hasCaughtUp ? nodeDelayNs : PeerChannel.UNKNOWN_DELAY);
    if (context.loopIndex() == 0) {
      detector.compareDelays(nowNs, nodeDelayNs, peerDelaysNs);
    }
  }
}
