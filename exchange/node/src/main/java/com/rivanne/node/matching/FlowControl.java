package com.rivanne.node.matching;

import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntArrayQueue;

/**
 * Limits a leader's unapplied entries to what it applied in about the last 200 ms. Its other
 * requests wait outside the log, where they delay no seal and need no replay. Owned by the shard's
 * event loop.
 *
 * <p>A minority's lag never slows the leader; see journal/decisions/consensus/lagging-followers.md.
 */
final class FlowControl {
  static final long MAX_UNAPPLIED_BYTES = 1 << 20;

  private static final long MIN_UNAPPLIED_BYTES = 48 << 10;
  private static final long APPLIED_BYTES_DECAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final IntArrayQueue unappliedEntrySizes = new IntArrayQueue();
  private long unappliedBytes;
  private long recentlyAppliedBytes;
  private long applyTimeNs;

  FlowControl(long nowNs) {
    applyTimeNs = nowNs;
  }

  boolean canPropose() {
    return unappliedBytes
        < Math.min(MAX_UNAPPLIED_BYTES, MIN_UNAPPLIED_BYTES + recentlyAppliedBytes);
  }

  void recordProposal(int entryBytes) {
    unappliedEntrySizes.addInt(entryBytes);
    unappliedBytes += entryBytes;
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
}
