package com.rivanne.node.control;

import com.rivanne.cluster.control.ShardCommand.ExpireSessions;
import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.matching.SessionTable;
import com.rivanne.matching.ShardEntries;
import com.rivanne.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Proposes the expiry of each session that no gateway has reported for its grace period, during one
 * leader's term. It keeps the {@link SessionTable} at what remains of each period, from which the
 * next leader continues. Owned by the shard's event loop.
 */
public final class DisconnectWatcher {
  private static final int MAX_SESSIONS_PER_TICK = 4096;
  // A term records at each tick until this many have passed, so that short terms also count.
  private static final int TICKS_PER_RECORD = 10;

  private final LongSupplier stampClock;
  private final Replica replica;
  private final SessionTable sessions;
  private final SessionPresence presence;
  private final long term;
  // Holds each session that may be disconnected.
  private final Long2LongHashMap deadlineTicks = new Long2LongHashMap(0);
  // The sessions whose periods in the table may be outdated.
  private final LongHashSet unrecordedIds = new LongHashSet();
  private long tickCount;

  public DisconnectWatcher(
      LongSupplier stampClock, Replica replica, SessionTable sessions, SessionPresence presence) {
    this.stampClock = stampClock;
    this.replica = replica;
    this.sessions = sessions;
    this.presence = presence;
    this.term = replica.getTerm();
    sessions.visitSessions(this::watchSession);
    // An order can be applied after its sender has disconnected, and a record after its return.
    sessions.setChangeListener(this::watchSession);
    presence.addWatcher(this);
  }

  public void stop() {
    sessions.setChangeListener(_ -> {});
    presence.removeWatcher(this);
  }

  void watchSession(long sessionId) {
    long recordedMs = sessions.getGracePeriodMs(sessionId);
    if (recordedMs == 0) {
      deadlineTicks.remove(sessionId);
    } else if (presence.getConnectedPeriodMs(sessionId) != 0) {
      deadlineTicks.remove(sessionId);
      unrecordedIds.add(sessionId);
    } else if (!presence.mayBeConnectedWithPeriod(sessionId, recordedMs)) {
      // An unconfirmed connection keeps a period from starting, but does not stop a running one.
      // This loop may have seen a connection that no leader has recorded.
      startPeriodIfAbsent(sessionId, Math.max(recordedMs, presence.computeRemainingMs(sessionId)));
    }
  }

  void startPeriod(long sessionId, long periodMs) {
    if (sessions.getGracePeriodMs(sessionId) != 0) {
      deadlineTicks.put(sessionId, presence.computeDeadlineTick(periodMs));
      unrecordedIds.add(sessionId);
    }
  }

  void startPeriodIfAbsent(long sessionId, long periodMs) {
    if (!deadlineTicks.containsKey(sessionId)) {
      startPeriod(sessionId, periodMs);
    }
  }

  void onTick() {
    tickCount++;
    if ((deadlineTicks.isEmpty() && unrecordedIds.isEmpty()) || replica.getTerm() != term) {
      return;
    }
    expireDueSessions();
    if (tickCount < TICKS_PER_RECORD || tickCount % TICKS_PER_RECORD == 0) {
      deadlineTicks.forEachLong((sessionId, _) -> unrecordedIds.add(sessionId));
    }
    recordPeriods();
  }

  private void expireDueSessions() {
    List<Long> dueIds = new ArrayList<>();
    deadlineTicks.forEachLong(
        (sessionId, deadlineTick) -> {
          if (deadlineTick <= presence.getTick()
              && dueIds.size() < MAX_SESSIONS_PER_TICK
              && !presence.mayBeConnected(sessionId)) {
            dueIds.add(sessionId);
          }
        });
    List<Long> expiredIds =
        dueIds.stream().filter(id -> sessions.getGracePeriodMs(id) != 0).toList();
    if (expiredIds.isEmpty() || proposeExpiry(expiredIds)) {
      dueIds.forEach(deadlineTicks::remove);
    }
  }

  private boolean proposeExpiry(List<Long> sessionIds) {
    byte[] payload =
        ShardEntries.encodeCommand(ShardEntries.ANY_REVISION, new ExpireSessions(sessionIds));
    return replica.proposeEntry(ShardEntries.addTime(payload, stampClock.getAsLong()))
        != Replica.NOT_PROPOSED;
  }

  private void recordPeriods() {
    List<Long> checkedIds = unrecordedIds.stream().limit(MAX_SESSIONS_PER_TICK).toList();
    List<GracePeriod> changes = new ArrayList<>();
    for (long sessionId : checkedIds) {
      long recordedMs = sessions.getGracePeriodMs(sessionId);
      long remainingMs = computeRemainingMs(sessionId);
      if (recordedMs != 0 && remainingMs > 0 && remainingMs != recordedMs) {
        changes.add(new GracePeriod(sessionId, remainingMs));
      }
    }
    if (changes.isEmpty()
        || replica.proposeEntry(ShardEntries.encodeSetGracePeriods(changes))
            != Replica.NOT_PROPOSED) {
      checkedIds.forEach(unrecordedIds::remove);
    }
  }

  /** Returns 0 or less for a session that is due or expired. */
  private long computeRemainingMs(long sessionId) {
    long connectedPeriodMs = presence.getConnectedPeriodMs(sessionId);
    return connectedPeriodMs != 0
        ? connectedPeriodMs
        : (deadlineTicks.get(sessionId) - presence.getTick())
            * SessionPresence.TICK_INTERVAL.toMillis();
  }
}
