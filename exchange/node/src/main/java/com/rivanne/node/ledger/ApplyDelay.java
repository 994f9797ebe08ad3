package com.rivanne.node.ledger;

import com.rivanne.settlement.LedgerConfig;
import com.rivanne.settlement.LedgerEntry;
import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays a large epoch on a follower for which no reader waits. All replicas would otherwise check
 * and write it at the same instant, and compete with the serving one for any CPUs and disks that
 * they share. Owned by the ledger's event loop.
 */
final class ApplyDelay {
  // An epoch that follows its predecessor sooner is part of a backlog, which is never delayed.
  private static final long MIN_IDLE_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MIN_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final int minChunkBytes;
  private final Runnable onDelayEnd;
  private boolean atStartOfEpoch;
  private long settledAtNs;
  private EventLoop.@Nullable Timer timer;

  ApplyDelay(EventLoop loop, LedgerConfig config, Runnable onDelayEnd) {
    this.loop = loop;
    // A full chunk takes over half of chunkBytes when it is packed.
    minChunkBytes = config.chunkBytes() / 4;
    this.onDelayEnd = onDelayEnd;
  }

  void onEpochSettled() {
    atStartOfEpoch = true;
    settledAtNs = loop.getTimeNs();
  }

  /** Returns whether {@code entry} must wait for {@code onDelayEnd}. */
  boolean delayEntry(LedgerEntry entry) {
    if (atStartOfEpoch
        && entry instanceof LedgerEntry.Chunk chunk
        && chunk.rows().length >= minChunkBytes
        && loop.getTimeNs() - settledAtNs >= MIN_IDLE_NS) {
      timer = loop.schedule(loop.getRandom().nextLong(MIN_DELAY_NS, MAX_DELAY_NS), this::endDelay);
    }
    atStartOfEpoch = false;
    return timer != null;
  }

  /** Ends a running delay, and starts none before the next epoch has settled. */
  void endDelay() {
    atStartOfEpoch = false;
    if (timer != null) {
      timer.cancel();
      timer = null;
      onDelayEnd.run();
    }
  }
}
