package com.rivanne.node.control;

import com.rivanne.protocol.wire.Logon;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongPredicate;

/**
 * The sessions whose absence is the venue's doing, and so starts no grace period yet. Owned by a
 * matching loop.
 */
final class Dismissals {
  // As long as the longest grace period.
  private static final long MAX_RELAY_TICKS =
      Logon.MAX_GRACE_PERIOD_MS / SessionPresence.TICK_INTERVAL.toMillis();

  /** No extension ends after {@code limitTick}. */
  private record Dismissal(long endTick, long limitTick) {}

  // In the order of their latest start or extension.
  private final SequencedMap<Long, Dismissal> dismissalsById = new LinkedHashMap<>();

  boolean isEmpty() {
    return dismissalsById.isEmpty();
  }

  boolean contains(long sessionId) {
    return dismissalsById.containsKey(sessionId);
  }

  /** Only the dismissal of a session that {@code hasRelay} can be extended. */
  void addSession(long sessionId, long tick, boolean hasRelay) {
    Dismissal earlier = dismissalsById.get(sessionId);
    long earlierLimitTick = earlier == null ? 0 : earlier.limitTick();
    putDismissal(sessionId, tick, hasRelay ? tick + MAX_RELAY_TICKS : earlierLimitTick);
  }

  void removeSession(long sessionId) {
    dismissalsById.remove(sessionId);
  }

  /** Returns the IDs of the dismissals that end now. Those that {@code mayBeWaiting} continue. */
  List<Long> removeEnded(long tick, LongPredicate mayBeWaiting) {
    List<Long> endedIds = new ArrayList<>();
    while (!dismissalsById.isEmpty() && dismissalsById.firstEntry().getValue().endTick() <= tick) {
      Map.Entry<Long, Dismissal> entry = dismissalsById.pollFirstEntry();
      long limitTick = entry.getValue().limitTick();
      if (tick + LinkPresence.MAX_SILENT_TICKS <= limitTick && mayBeWaiting.test(entry.getKey())) {
        putDismissal(entry.getKey(), tick, limitTick);
      } else {
        endedIds.add(entry.getKey());
      }
    }
    return endedIds;
  }

  private void putDismissal(long sessionId, long tick, long limitTick) {
    dismissalsById.putLast(
        sessionId, new Dismissal(tick + LinkPresence.MAX_SILENT_TICKS, limitTick));
  }
}
