package com.rivanne.client;

import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Decides when a session leaves a gateway that answers, but much later than its other gateways do.
 * It compares the round trips of heartbeats, which no shard delays. A slow shard, client or network
 * therefore moves no session. See journal/decisions/gateway/slow-gateways.md. Owned by the
 * session's event loop.
 *
 * <p>The gateway must take twice as long as most of the others that the loop has measured and 100
 * ms more, for 2 to 6 s in which the session awaits answers. That time is random, so the gateway
 * loses its load gradually, and keeps what it can serve. The session then does not return to its
 * preferred gateway for 30 s. Both times double with each further move within 10 minutes, up to 16
 * times.
 */
final class SlowGatewayDetector {
  private static final long MIN_EXCESS_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MIN_ROUND_TRIP_RATIO = 2;
  private static final long MEASUREMENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MIN_SLOW_TICKS = 2 * SessionGroup.TICKS_PER_SECOND;
  private static final int MAX_SLOW_TICKS = 6 * SessionGroup.TICKS_PER_SECOND;
  // Enough random draws to show that the loop measures no other gateway.
  private static final int MAX_UNMEASURED_TICKS = 10;
  private static final long MIN_RETURN_DELAY_NS = TimeUnit.SECONDS.toNanos(30);
  private static final long BACKOFF_LIFETIME_NS = TimeUnit.MINUTES.toNanos(10);
  private static final int MAX_BACKOFF = 16;

  private final EventLoop loop;
  private final StandbyKeeper standbyKeeper;
  private final IntFunction<GatewayActivity> activityByOffset;
  private int slowTicks;
  private int requiredSlowTicks;
  // 0 without a recent move.
  private int backoff;
  private long lastMoveNs;
  private int unmeasuredTicks;
  private int skippedCount;
  private boolean measurementDue;

  /** {@code activityByOffset} takes the distance from the current gateway in the session's list. */
  SlowGatewayDetector(
      EventLoop loop, StandbyKeeper standbyKeeper, IntFunction<GatewayActivity> activityByOffset) {
    this.loop = loop;
    this.standbyKeeper = standbyKeeper;
    this.activityByOffset = activityByOffset;
  }

  /**
   * Counts a tick, and returns whether the session should leave for the gateway at {@link
   * #getNextOffset}. {@code isAffected} is whether it awaits answers, and is free to move.
   */
  boolean countTick(int gatewayCount, boolean isAffected, long nowNs) {
    if (nowNs - lastMoveNs > BACKOFF_LIFETIME_NS) {
      backoff = 0;
    }
    GatewayActivity current = activityByOffset.apply(0);
    boolean isSuspected =
        gatewayCount > 1
            && current.hasRoundTrips(nowNs)
            && current.getMaxRoundTripNs() > MIN_EXCESS_NS;
    // A recovered gateway leaves no request pending, but its slow samples must still be replaced.
    measurementDue =
        isSuspected
            && (isAffected || slowTicks > 0)
            && nowNs - current.lastMeasurementStartNs >= MEASUREMENT_INTERVAL_NS;
    if (!isSuspected || current.getMedianRoundTripNs() <= MIN_EXCESS_NS) {
      slowTicks = Math.max(0, slowTicks - 1);
      return false;
    }
    return isAffected && compareGateways(current, gatewayCount, nowNs);
  }

  /** Returns the distance from the current gateway to the one that the session would move to. */
  int getNextOffset(int gatewayCount) {
    return 1 + skippedCount % Math.max(1, gatewayCount - 1);
  }

  /** Returns whether the regular heartbeats of the loop's sessions are too few to judge. */
  boolean isMeasurementDue() {
    return measurementDue;
  }

  void recordMove(long nowNs) {
    backoff = computeNextBackoff();
    lastMoveNs = nowNs;
  }

  void onDisconnect() {
    slowTicks = 0;
    skippedCount = 0;
    measurementDue = false;
  }

  /** A slow gateway is quick again without its sessions, so its answer to a probe proves little. */
  boolean delaysReturn() {
    return backoff > 0 && loop.getTimeNs() - lastMoveNs < backoff * MIN_RETURN_DELAY_NS;
  }

  private boolean compareGateways(GatewayActivity current, int gatewayCount, long nowNs) {
    GatewayActivity next = activityByOffset.apply(getNextOffset(gatewayCount));
    GatewayActivity other = activityByOffset.apply(loop.getRandom().nextInt(1, gatewayCount));
    if (slowTicks == 0) {
      requiredSlowTicks =
          loop.getRandom().nextInt(MIN_SLOW_TICKS, MAX_SLOW_TICKS) * computeNextBackoff();
    }
    // Over many ticks, this is a vote of the measured gateways.
    GatewayActivity reference = other.hasRoundTrips(nowNs) ? other : next;
    unmeasuredTicks = reference.hasRoundTrips(nowNs) ? 0 : unmeasuredTicks + 1;
    boolean isSlower = isSlower(current, reference, nowNs);
    slowTicks = Math.max(0, Math.min(slowTicks + (isSlower ? 1 : -1), requiredSlowTicks));
    // The standby connection measures the next gateway, or prepares the move.
    if (unmeasuredTicks > MAX_UNMEASURED_TICKS || 2 * slowTicks > MIN_SLOW_TICKS) {
      standbyKeeper.requestStandby();
    }
    if (slowTicks < requiredSlowTicks) {
      return false;
    }
    boolean isNextFaster = isSlower(current, next, nowNs);
    skippedCount += isNextFaster ? 0 : 1;
    return isNextFaster;
  }

  private static boolean isSlower(GatewayActivity current, GatewayActivity other, long nowNs) {
    return other.hasRoundTrips(nowNs)
        && current.getMedianRoundTripNs()
            > MIN_ROUND_TRIP_RATIO * other.getMedianRoundTripNs() + MIN_EXCESS_NS;
  }

  private int computeNextBackoff() {
    return Math.min(Math.max(1, 2 * backoff), MAX_BACKOFF);
  }
}
