package com.rivanne.node.matching;

import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import com.rivanne.node.clock.ClusterClock;
import com.rivanne.replication.Replica;
import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets a led shard's time back if it is far ahead of the clocks of most nodes, but not below the
 * time of its last event, unless the operator trusts the clocks. Loop-owned.
 */
final class TimeCorrector {
  /**
   * Lets a shard return to the clocks' time after it has stamped events with a time that was far
   * ahead; otherwise its time does not advance until the clocks reach it. Off by default, because
   * report times then fall, and the nodes cannot tell corrected clocks from clocks that fell
   * behind. Turn it on for one restart, after checking that the clocks are right. See
   * journal/bugs/trading-day/report-times-that-fell.md.
   */
  static final String TRUST_CLOCKS_PROPERTY = "rivanne.trustClocks";

  private static final Logger LOGGER = LoggerFactory.getLogger(TimeCorrector.class);
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final ClusterClock clock;
  private final Replica replica;
  private final ShardState state;
  private final boolean clocksTrusted = Boolean.getBoolean(TRUST_CLOCKS_PROPERTY);
  private long nextProposalTimeNs;
  private boolean warningLogged;

  TimeCorrector(EventLoop loop, ClusterClock clock, Replica replica, ShardState state) {
    this.loop = loop;
    this.clock = clock;
    this.replica = replica;
    this.state = state;
    nextProposalTimeNs = loop.getTimeNs();
  }

  void checkTime() {
    long clockTimeUs = clock.getStampTimeUs(loop);
    if (!state.isFarAheadOf(clockTimeUs)
        || loop.getTimeNs() - nextProposalTimeNs < 0
        || !clock.isConfirmed(clockTimeUs, loop)) {
      return;
    }
    long timeUs = clocksTrusted ? clockTimeUs : Math.max(clockTimeUs, state.getLastUsedTimeUs());
    if (!state.isFarAheadOf(timeUs)) {
      logClocksBehind(timeUs - clockTimeUs);
    } else if (replica.proposeEntry(encodeReset(timeUs)) != Replica.NOT_PROPOSED) {
      nextProposalTimeNs = loop.getTimeNs() + RETRY_DELAY_NS;
      LOGGER.warn(
          "setting the time of shard {} back by {} ms, because it is ahead of the nodes' clocks",
          replica.getGroupId(),
          TimeUnit.MICROSECONDS.toMillis(state.getHistory().getTimeUs() - timeUs));
    }
  }

  private byte[] encodeReset(long timeUs) {
    return timeUs < state.getLastUsedTimeUs()
        ? ShardEntries.encodeResetTime(timeUs)
        : ShardEntries.encodeResetUnusedTime(timeUs, state);
  }

  private void logClocksBehind(long lagUs) {
    if (!warningLogged) {
      warningLogged = true;
      LOGGER.warn(
          "the nodes' clocks are {} ms behind the time of shard {}, which does not advance; correct"
              + " them, or if they are right, restart the matching nodes with -D{}=true",
          TimeUnit.MICROSECONDS.toMillis(lagUs),
          replica.getGroupId(),
          TRUST_CLOCKS_PROPERTY);
    }
  }
}
