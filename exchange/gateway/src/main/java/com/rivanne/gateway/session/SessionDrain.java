package com.rivanne.gateway.session;

import com.rivanne.protocol.wire.SessionError;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Sends a loop's sessions to other gateways. It asks a few at a time to leave, so that their
 * handshakes do not flood the other gateways, and closes those that stay. Loop-owned.
 */
public final class SessionDrain {

  private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MIN_SESSIONS_PER_STEP = 2;
  private static final int MAX_STEP_COUNT = 2000;
  private static final int GRACE_PERIOD_STEPS = 200;

  private final EventLoop loop;
  private final Queue<Session> unnotifiedSessions;
  private final Map<Session, Integer> deadlineBySession = new LinkedHashMap<>();
  private final int sessionsPerStep;
  private final String message;
  private final Runnable onDrained;
  private int stepCount;

  public SessionDrain(
      EventLoop loop, Collection<Session> sessions, String message, Runnable onDrained) {
    this.message = message;
    this.loop = loop;
    this.onDrained = onDrained;
    unnotifiedSessions = new ArrayDeque<>(sessions);
    sessionsPerStep =
        Math.max(MIN_SESSIONS_PER_STEP, Math.ceilDiv(sessions.size(), MAX_STEP_COUNT));
  }

  void keepUnnotifiedSessions() {
    unnotifiedSessions.clear();
  }

  public void runStep() {
    if (unnotifiedSessions.isEmpty() && deadlineBySession.isEmpty()) {
      onDrained.run();
      return;
    }
    stepCount++;
    deadlineBySession.keySet().removeIf(Session::isClosed);
    deadlineBySession.forEach(
        (session, deadline) -> {
          if (stepCount >= deadline) {
            session.closeWithError(SessionError.Code.UNAVAILABLE, message);
          }
        });
    for (int count = 0; count < sessionsPerStep && !unnotifiedSessions.isEmpty(); count++) {
      Session session = unnotifiedSessions.remove();
      session.sendError(SessionError.Code.GATEWAY_STOPPING, message);
      deadlineBySession.put(session, stepCount + GRACE_PERIOD_STEPS);
    }
    loop.schedule(STEP_NS, this::runStep);
  }
}
