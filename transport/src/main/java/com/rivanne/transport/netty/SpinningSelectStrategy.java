package com.rivanne.transport.netty;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;

/** Polls without blocking for {@code rivanne.spinUs} microseconds after the last activity. */
final class SpinningSelectStrategy implements SelectStrategy {
  private static final long SPIN_NS = Integer.getInteger("rivanne.spinUs", 0) * 1000L;

  private long idleSinceNs;

  @Override
  public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
    long nowNs = System.nanoTime();
    if (hasTasks || idleSinceNs == 0) {
      idleSinceNs = nowNs;
    }
    if (!hasTasks && nowNs - idleSinceNs >= SPIN_NS) {
      idleSinceNs = 0;
      return SELECT;
    }
    int eventCount = poll.get();
    if (eventCount > 0) {
      idleSinceNs = 0;
    }
    return eventCount;
  }
}
