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
  // Offsets are those of the wall time from the monotonic time. A lower one is adopted as late as a
  // higher one, so that the correction of a short jump back is not withheld.
  private volatile long adoptedOffsetUs = NO_OFFSET;
  private long lastOffsetUs;
  private long lastJumpTimeNs;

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
    long offsetUs = getOffsetUs(loop.getWallTimeUs());
    long nowNs = loop.getTimeNs();
    if (isJump(lastOffsetUs, offsetUs)) {
      lastJumpTimeNs = nowNs;
    }
    lastOffsetUs = offsetUs;
    if (adoptedOffsetUs == NO_OFFSET
        || !isJump(adoptedOffsetUs, offsetUs)
        || nowNs - lastJumpTimeNs >= DELAY_NS) {
      adoptedOffsetUs = offsetUs;
    }
  }

  private static boolean isJump(long fromOffsetUs, long toOffsetUs) {
    return Math.abs(toOffsetUs - fromOffsetUs) > MAX_STEP_US;
  }

  private long getOffsetUs(long wallTimeUs) {
    return wallTimeUs - TimeUnit.NANOSECONDS.toMicros(loop.getTimeNs());
  }
}
