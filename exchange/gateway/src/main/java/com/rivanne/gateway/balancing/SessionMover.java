package com.rivanne.gateway.balancing;

import com.rivanne.gateway.dispatch.SessionProtocol;
import com.rivanne.gateway.dispatch.ShardRouter;
import com.rivanne.gateway.session.Session;
import com.rivanne.gateway.session.SessionRegistry;
import com.rivanne.gateway.session.SessionTransfer;
import com.rivanne.gateway.session.Subscription;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Moves sessions from one event loop to another, unnoticed by their clients. A session's input is
 * paused until its requests are answered. The other loop then takes over the socket, and subscribes
 * from the cursor at which this one stopped, as a client does after a failover. Loop-owned.
 *
 * <p>The pause takes about 100 ms at most. If the other loop has another trading day or listing, or
 * would refuse the logon, the connection closes and the client reconnects.
 *
 * <p>A session stays on its loop if it has cancel-on-disconnect, market data or checkpoints, and
 * while it is behind in its reports or awaits a shard that is 200 ms late.
 */
public final class SessionMover {
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MAX_POLL_COUNT = 100;
  private static final int MAX_CONCURRENT_MOVES = 16;
  // A session with less than this part of the load to move is not worth its catch-up pages.
  private static final int MIN_LOAD_DIVISOR = 64;
  // Without a tolerance, measuring noise would keep the last of several equal sessions from moving.
  private static final int TOLERANCE_DIVISOR = 8;

  private final EventLoop loop;
  private final SessionRegistry registry;
  private final SessionProtocol protocol;
  private final ShardRouter router;
  private final List<Session> movingSessions = new ArrayList<>();

  public SessionMover(
      EventLoop loop, SessionRegistry registry, SessionProtocol protocol, ShardRouter router) {
    this.loop = loop;
    this.registry = registry;
    this.protocol = protocol;
    this.router = router;
  }

  /** Thread-safe. */
  EventLoop getLoop() {
    return loop;
  }

  /** A loop that cannot reach a shard is idle for that reason. */
  boolean canAcceptSessions() {
    return router.getUnreachableShards().isEmpty();
  }

  /** Returns the number of messages of all sessions since the previous call. */
  long measureLoad() {
    long messageCount = 0;
    for (Session session : registry.getSessions()) {
      session.measureLoad();
      messageCount += session.getLoad();
    }
    return messageCount;
  }

  /** Moves the busiest sessions whose last measured loads sum to about {@code maxLoad}. */
  void moveLoad(SessionMover target, long maxLoad) {
    if (!movingSessions.isEmpty()) {
      return;
    }
    List<Session> candidates =
        registry.getSessions().stream()
            .filter(
                session -> session.getLoad() > maxLoad / MIN_LOAD_DIVISOR && session.isMovable())
            // The pause would pass that shard's delay on to the session's other shards.
            .filter(session -> !router.awaitsDelayedShard(session))
            .sorted(Comparator.comparingLong(Session::getLoad).reversed())
            .toList();
    long remainingLoad = maxLoad;
    for (Session session : candidates) {
      if (session.getLoad() <= remainingLoad + remainingLoad / TOLERANCE_DIVISOR
          && movingSessions.size() < MAX_CONCURRENT_MOVES) {
        remainingLoad -= session.getLoad();
        session.setMoving(true);
        movingSessions.add(session);
      }
    }
    pollSessions(target, 0);
  }

  private void pollSessions(SessionMover target, int pollCount) {
    movingSessions.removeIf(session -> session.isClosed() || tryMoveSession(session, target));
    if (!movingSessions.isEmpty() && pollCount < MAX_POLL_COUNT) {
      loop.schedule(POLL_INTERVAL_NS, () -> pollSessions(target, pollCount + 1));
    } else {
      movingSessions.forEach(session -> session.setMoving(false));
      movingSessions.clear();
    }
  }

  private boolean tryMoveSession(Session session, SessionMover target) {
    if (!session.isMovable() || session.hasUnansweredMessages()) {
      return false;
    }
    Subscription subscription = session.getSubscription();
    Subscribe subscribe =
        subscription == null ? null : router.getSubscriptions().prepareResume(subscription);
    if (subscription != null && subscribe == null) {
      return false;
    }
    SessionTransfer transfer =
        new SessionTransfer(
            session.getUsage().getCredential(),
            session.getLogon(),
            protocol.describeVenue(session.getPermittedFirms()),
            subscribe,
            session.getHighestReportEpoch());
    return session.tryMoveToLoop(
        target.loop, connection -> target.protocol.resumeSession(connection, transfer));
  }
}
