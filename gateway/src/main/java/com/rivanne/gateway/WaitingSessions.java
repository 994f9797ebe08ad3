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
  static final int NO_INDEX = -1;

  private final List<@Nullable Session> sessions = new ArrayList<>();
  private final IntArrayList requestCounts = new IntArrayList();
  private final IntArrayList freeIndexes = new IntArrayList();

  /** Counts a request, and returns the index to pass to {@link #removeRequest} for it. */
  int addRequest(Session session) {
    if (session.getWaitingIndex() == NO_INDEX) {
      assignIndex(session);
    }
    int index = session.getWaitingIndex();
    requestCounts.setInt(index, requestCounts.getInt(index) + 1);
    return index;
  }

  /** Returns the session of an answered request. Its last request releases the index. */
  Session removeRequest(int index) {
    Session session = Objects.requireNonNull(sessions.get(index), "index is not in use");
    int remainingCount = requestCounts.getInt(index) - 1;
    requestCounts.setInt(index, remainingCount);
    if (remainingCount == 0) {
      session.setWaitingIndex(NO_INDEX);
      sessions.set(index, null);
      freeIndexes.pushInt(index);
    }
    return session;
  }

  private void assignIndex(Session session) {
    if (freeIndexes.isEmpty()) {
      freeIndexes.pushInt(sessions.size());
      sessions.add(null);
      requestCounts.addInt(0);
    }
    int index = freeIndexes.popInt();
    sessions.set(index, session);
    session.setWaitingIndex(index);
  }
}
