package com.rivanne.node.ledger;

import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays a large epoch on a follower for which no reader waits. All replicas would otherwise check
 * and write it at the same instant, and compete with the serving one for any CPUs and disks that
 * they share. Owned by the ledger's event loop.
 */
final class ApplyDelay {
  private static final int MIN_CHUNK_COUNT = 4;
  // An entry that follows its predecessor sooner is part of a backlog, which is never delayed.
  private static final long MIN_IDLE_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MIN_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(60);

  private final EventLoop loop;
  private final Runnable onDelayEnd;
  private boolean followsLargeEpoch;
  private long settledAtNs;
  private EventLoop.@Nullable Timer timer;

  ApplyDelay(EventLoop loop, Runnable onDelayEnd) {
    this.loop = loop;
    this.onDelayEnd = onDelayEnd;
  }

  /** The size of this epoch predicts that of the next. */
  void onEpochStored(int chunkCount) {
    followsLargeEpoch = chunkCount >= MIN_CHUNK_COUNT;
    settledAtNs = loop.getTimeNs();
  }

  /** Returns whether the next entry must wait for {@code onDelayEnd}. */
  boolean delayEntry(boolean isUrgent) {
    if (isUrgent) {
      cancelDelay();
    } else if (followsLargeEpoch && loop.getTimeNs() - settledAtNs >= MIN_IDLE_NS) {
      timer = loop.schedule(loop.getRandom().nextLong(MIN_DELAY_NS, MAX_DELAY_NS), this::endDelay);
    }
    followsLargeEpoch = false;
    return timer != null;
  }

  void cancelDelay() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void endDelay() {
    timer = null;
    onDelayEnd.run();
  }
}
