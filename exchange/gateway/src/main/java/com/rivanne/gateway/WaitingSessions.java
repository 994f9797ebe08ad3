package com.rivanne.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the sessions that have unanswered requests. Batches hold these indexes, because G1 runs a
 * memory fence for each reference that is stored in a pooled object. Loop-owned.
 */
final class WaitingSessions {
  private final List<@Nullable Session> sessions = new ArrayList<>();
  private final IntArrayList freeIndexes = new IntArrayList();

  /** Counts a request, and returns the index to pass to {@link #removeRequest} for it. */
  int addRequest(Session session) {
    if (session.addWaitingCount(1) == 1) {
      assignIndex(session);
    }
    return session.getWaitingIndex();
  }

  /** Returns the session of an answered request. Its last request releases the index. */
  Session removeRequest(int index) {
    Session session = Objects.requireNonNull(sessions.get(index), "index is not in use");
    if (session.addWaitingCount(-1) == 0) {
      sessions.set(index, null);
      freeIndexes.pushInt(index);
    }
    return session;
  }

  private void assignIndex(Session session) {
    if (freeIndexes.isEmpty()) {
      freeIndexes.pushInt(sessions.size());
      sessions.add(null);
    }
    int index = freeIndexes.popInt();
    sessions.set(index, session);
    session.setWaitingIndex(index);
  }
}
