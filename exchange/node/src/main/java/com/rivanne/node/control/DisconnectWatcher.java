package com.rivanne.node.control;

import com.rivanne.cluster.control.ShardCommand.ExpireSessions;
import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.matching.SessionTable;
import com.rivanne.matching.SessionTable.Owner;
import com.rivanne.matching.ShardEntries;
import com.rivanne.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Proposes the expiry of each {@link Owner} whose session no gateway has reported for the owner's
 * grace period, during one leader's term. It keeps the {@link SessionTable} at what remains of each
 * period, from which the next leader continues. Owned by the shard's event loop.
 *
 * <p>A gateway that resumes from a pause stops the period at the client's first message that
 * arrives more than 0.4 s later. A cancellation that falls due meanwhile waits, for up to 3.5 s.
 * The period continues if the client stays silent, or has closed by the end of those 0.4 s. A later
 * close, or a failure of the gateway, starts a whole period. An idle FIX engine gets a TestRequest,
 * and counts as disconnected from 3 s later until its next message.
 *
 * <p>A leader counts only the time in which it runs, and reads all that the gateways have sent
 * before it cancels.
 */
public final class DisconnectWatcher {
  private static final int MAX_OWNERS_PER_ENTRY = 4096;
  // A term records at each tick until this many have passed, so that short terms also count.
  private static final int TICKS_PER_RECORD = 10;

  private final LongSupplier stampClock;
  private final Replica replica;
  private final SessionTable sessions;
  private final SessionPresence presence;
  private final long term;
  // By the ID of each owner whose session may be disconnected.
  private final Long2LongHashMap deadlineTicks = new Long2LongHashMap(0);
  // The owners whose remaining periods in the table may be outdated.
  private final LongHashSet unrecordedIds = new LongHashSet();
  private long tickCount;

  public DisconnectWatcher(
      LongSupplier stampClock, Replica replica, SessionTable sessions, SessionPresence presence) {
    this.stampClock = stampClock;
    this.replica = replica;
    this.sessions = sessions;
    this.presence = presence;
    this.term = replica.getTerm();
    sessions.visitOwners(this::watchOwner);
    // An order can be applied after its sender has disconnected, and a record after its return.
    sessions.setChangeListener(this::watchOwner);
    presence.addWatcher(this);
  }

  public void stop() {
    sessions.setChangeListener(_ -> {});
    presence.removeWatcher(this);
  }

  void watchSession(long sessionId) {
    sessions.getOwners(sessionId).forEach(this::watchOwner);
  }

  void restartPeriods(long sessionId) {
    sessions.getOwners(sessionId).forEach(owner -> startPeriod(owner, owner.getPeriodMs()));
  }

  void backdatePeriods(long sessionId) {
    for (Owner owner : sessions.getOwners(sessionId)) {
      startPeriod(owner, Math.max(1, presence.computeRemainingMs(sessionId, owner.getPeriodMs())));
    }
  }

  void startMissingPeriods(long sessionId) {
    sessions.getOwners(sessionId).forEach(owner -> startPeriodIfAbsent(owner, owner.getPeriodMs()));
  }

  void onTick() {
    tickCount++;
    if ((deadlineTicks.isEmpty() && unrecordedIds.isEmpty()) || replica.getTerm() != term) {
      return;
    }
    expireDueOwners();
    if (!listDueIds(presence.getTick()).isEmpty()) {
      presence.sendBarriers();
    }
    if (tickCount < TICKS_PER_RECORD || tickCount % TICKS_PER_RECORD == 0) {
      deadlineTicks.forEachLong((ownerId, _) -> unrecordedIds.add(ownerId));
    }
    recordPeriods();
  }

  /** Expires an owner only once every logon that was sent before its deadline has been read. */
  void expireDueOwners() {
    if (deadlineTicks.isEmpty() || replica.getTerm() != term) {
      return;
    }
    List<Long> dueIds = listDueIds(presence.getDrainedTick());
    List<Long> expiredIds = dueIds.stream().filter(id -> sessions.findOwner(id) != null).toList();
    if (expiredIds.isEmpty() || proposeExpiry(expiredIds)) {
      dueIds.forEach(deadlineTicks::remove);
    }
  }

  private void watchOwner(Owner owner) {
    long sessionId = owner.getSessionId();
    if (presence.isConnected(sessionId)) {
      deadlineTicks.remove(owner.getId());
      unrecordedIds.add(owner.getId());
    } else if (owner.getRemainingMs() < owner.getPeriodMs()
        || !presence.mayBeConnected(sessionId)) {
      // An unconfirmed connection keeps a period from starting, but does not stop a running one.
      // This loop may have seen a connection that no leader has recorded.
      long observedMs = presence.computeRemainingMs(sessionId, owner.getPeriodMs());
      startPeriodIfAbsent(owner, Math.max(owner.getRemainingMs(), observedMs));
    }
  }

  private void startPeriod(Owner owner, long remainingMs) {
    deadlineTicks.put(owner.getId(), presence.computeDeadlineTick(remainingMs));
    unrecordedIds.add(owner.getId());
  }

  private void startPeriodIfAbsent(Owner owner, long remainingMs) {
    if (!deadlineTicks.containsKey(owner.getId())) {
      startPeriod(owner, remainingMs);
    }
  }

  /** The result includes owners that have left the table since their periods started. */
  private List<Long> listDueIds(long tick) {
    List<Long> dueIds = new ArrayList<>();
    deadlineTicks.forEachLong(
        (ownerId, deadlineTick) -> {
          if (deadlineTick <= tick && dueIds.size() < MAX_OWNERS_PER_ENTRY) {
            Owner owner = sessions.findOwner(ownerId);
            if (owner == null || !presence.mayBeConnected(owner.getSessionId())) {
              dueIds.add(ownerId);
            }
          }
        });
    return dueIds;
  }

  private boolean proposeExpiry(List<Long> ownerIds) {
    byte[] payload =
        ShardEntries.encodeCommand(ShardEntries.ANY_REVISION, new ExpireSessions(ownerIds));
    return replica.proposeEntry(ShardEntries.addTime(payload, stampClock.getAsLong()))
        != Replica.NOT_PROPOSED;
  }

  private void recordPeriods() {
    List<Long> checkedIds = unrecordedIds.stream().limit(MAX_OWNERS_PER_ENTRY).toList();
    List<GracePeriod> changes = new ArrayList<>();
    for (long ownerId : checkedIds) {
      Owner owner = sessions.findOwner(ownerId);
      if (owner != null) {
        long remainingMs = computeRemainingMs(owner);
        if (remainingMs > 0 && remainingMs != owner.getRemainingMs()) {
          changes.add(new GracePeriod(ownerId, remainingMs));
        }
      }
    }
    if (changes.isEmpty()
        || replica.proposeEntry(ShardEntries.encodeSetGracePeriods(changes))
            != Replica.NOT_PROPOSED) {
      checkedIds.forEach(unrecordedIds::remove);
    }
  }

  /** Returns 0 or less for an owner that is due or expired. */
  private long computeRemainingMs(Owner owner) {
    long remainingTicks = deadlineTicks.get(owner.getId()) - presence.getTick();
    return presence.isConnected(owner.getSessionId())
        ? owner.getPeriodMs()
        : Math.min(owner.getPeriodMs(), remainingTicks * SessionPresence.TICK_INTERVAL.toMillis());
  }
}
