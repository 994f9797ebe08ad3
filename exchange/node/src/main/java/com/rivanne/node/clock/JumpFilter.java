package com.rivanne.node.clock;

import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Withholds a jump forward of this node's wall clock until it has lasted for a minute. A report's
 * time never falls, so one false stamp would hold its shard's time for the length of the jump.
 */
final class JumpFilter {
  private static final long MAX_STEP_US = TimeUnit.SECONDS.toMicros(10);
  private static final long DELAY_NS = TimeUnit.MINUTES.toNanos(1);
  private static final long NO_OFFSET = Long.MIN_VALUE;

  private final EventLoop loop;
  // The highest adopted offset of the wall time from the monotonic time.
  private volatile long adoptedOffsetUs = NO_OFFSET;
  private long lastAdoptionTimeNs;

  JumpFilter(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns {@code wallTimeUs}, which is current, without a pending jump. Thread-safe. */
  long filterTime(long wallTimeUs) {
    long offsetUs = adoptedOffsetUs;
    long jumpUs = offsetUs == NO_OFFSET ? 0 : getOffsetUs(wallTimeUs) - offsetUs;
    return jumpUs > MAX_STEP_US ? wallTimeUs - jumpUs : wallTimeUs;
  }

  /** Call on the loop, about once a second or more often. */
  void sampleClock() {
    long wallTimeUs = loop.getWallTimeUs();
    long offsetUs = getOffsetUs(wallTimeUs);
    long nowNs = loop.getTimeNs();
    if (filterTime(wallTimeUs) == wallTimeUs || nowNs - lastAdoptionTimeNs >= DELAY_NS) {
      adoptedOffsetUs = Math.max(adoptedOffsetUs, offsetUs);
      lastAdoptionTimeNs = nowNs;
    }
  }

  private long getOffsetUs(long wallTimeUs) {
    return wallTimeUs - TimeUnit.NANOSECONDS.toMicros(loop.getTimeNs());
  }
}
