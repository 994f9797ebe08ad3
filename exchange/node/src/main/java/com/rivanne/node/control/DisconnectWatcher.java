package com.rivanne.node.control;

import com.rivanne.cluster.control.ShardCommand.ExpireSessions;
import com.rivanne.matching.SessionTable;
import com.rivanne.matching.ShardEntries;
import com.rivanne.replication.Replica;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2LongHashMap;

/**
 * Proposes the expiry of each session that no gateway has reported for its grace period, during one
 * leader's term. A new leader starts every grace period again. Time is counted in ticks, so a pause
 * of this node expires nothing. Owned by the shard's event loop.
 */
public final class DisconnectWatcher {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final int MAX_SESSIONS_PER_TICK = 4096;

  private final EventLoop loop;
  private final Replica replica;
  private final SessionTable sessions;
  private final long term;
  // Holds each session that may be disconnected. Whether it is, is checked only at its deadline.
  private final Long2LongHashMap deadlineTicks = new Long2LongHashMap(0);
  private long tick;

  public DisconnectWatcher(EventLoop loop, Replica replica, SessionTable sessions) {
    this.loop = loop;
    this.replica = replica;
    this.sessions = sessions;
    this.term = replica.getTerm();
    sessions.visitSessions(this::startGracePeriod);
    // An order can be applied after its sender has disconnected.
    sessions.setAdditionListener(this::startGracePeriod);
  }

  /** Call whenever a session loses a connection. */
  public void startGracePeriod(long sessionId) {
    long gracePeriodMs = sessions.getGracePeriodMs(sessionId);
    if (gracePeriodMs != 0) {
      // The next tick can come at once, so it does not count.
      deadlineTicks.put(
          sessionId, tick + 1 + Math.ceilDiv(gracePeriodMs, TICK_INTERVAL.toMillis()));
    }
  }

  public void onTick(LongPredicate isConnected) {
    tick++;
    if (deadlineTicks.isEmpty() || replica.getTerm() != term) {
      return;
    }
    List<Long> dueIds = new ArrayList<>();
    deadlineTicks.forEachLong(
        (sessionId, deadlineTick) -> {
          if (deadlineTick <= tick && dueIds.size() < MAX_SESSIONS_PER_TICK) {
            dueIds.add(sessionId);
          }
        });
    List<Long> expiredIds = dueIds.stream().filter(id -> !isConnected.test(id)).toList();
    if (expiredIds.isEmpty() || proposeExpiry(expiredIds)) {
      dueIds.forEach(deadlineTicks::remove);
    }
  }

  public void stop() {
    sessions.setAdditionListener(_ -> {});
  }

  private boolean proposeExpiry(List<Long> sessionIds) {
    byte[] payload =
        ShardEntries.encodeCommand(ShardEntries.ANY_REVISION, new ExpireSessions(sessionIds));
    return replica.proposeEntry(ShardEntries.addTime(payload, loop.getWallTimeUs()))
        != Replica.NOT_PROPOSED;
  }
}
