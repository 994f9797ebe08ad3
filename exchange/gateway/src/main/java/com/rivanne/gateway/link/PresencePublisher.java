package com.rivanne.gateway.link;

import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.cluster.shard.PresenceUpdate.SessionEvent;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Tells every matching loop which cancel-on-disconnect sessions are connected here. Shard leaders,
 * not gateways, decide to cancel, so that it also happens when a gateway crashes. Loop-owned.
 */
public final class PresencePublisher {
  // Below the 3 s of silence after which shards start the grace periods.
  private static final long MIN_PAUSE_NS = TimeUnit.SECONDS.toNanos(2);
  // Input that is read sooner after a pause can have waited in a socket.
  private static final long STALE_INPUT_NS = TimeUnit.MILLISECONDS.toNanos(400);
  // 5 s, in which every gateway that keeps its sessions reaches the shards too.
  private static final int CLOSED_LOGON_TICKS = 50;
  private static final int MAX_CLOSED_LOGONS = 16_384;

  private final EventLoop loop;
  private final int loopIndex;
  private final Collection<MatchingLink> links;
  private final Map<Long, Integer> connectionCounts = new LinkedHashMap<>();
  private final Map<Long, SessionEvent> latestLogons = new LinkedHashMap<>();
  private final Set<Long> unconfirmedIds = new HashSet<>();
  private final SequencedMap<Long, ClosedLogon> closedLogons = new LinkedHashMap<>();
  // Counts the ticks in which every shard had a reachable leader.
  private long connectedTickCount;
  private long tickTimeNs;
  private long resumeTimeNs;

  private record ClosedLogon(SessionEvent logon, long evictionTick) {}

  public PresencePublisher(EventLoop loop, int loopIndex, Collection<MatchingLink> links) {
    this.loop = loop;
    this.loopIndex = loopIndex;
    this.links = links;
    tickTimeNs = loop.getTimeNs();
  }

  /** {@code logonTimeNs} can precede a known logon of the session, whose period then stays. */
  public void addConnection(long sessionId, long gracePeriodMs, long logonTimeNs) {
    SessionEvent logon = new SessionEvent(new GracePeriod(sessionId, gracePeriodMs), logonTimeNs);
    ClosedLogon closed = closedLogons.remove(sessionId);
    SessionEvent known = closed == null ? latestLogons.get(sessionId) : closed.logon();
    SessionEvent latest = known != null && known.timeNs() - logonTimeNs > 0 ? known : logon;
    connectionCounts.merge(sessionId, 1, Integer::sum);
    latestLogons.put(sessionId, latest);
    unconfirmedIds.remove(sessionId);
    broadcastUpdate(latest);
  }

  public void removeConnection(long sessionId) {
    if (connectionCounts.merge(sessionId, -1, Integer::sum) == 0) {
      connectionCounts.remove(sessionId);
      unconfirmedIds.remove(sessionId);
      closedLogons.put(
          sessionId,
          new ClosedLogon(
              Objects.requireNonNull(latestLogons.remove(sessionId)),
              connectedTickCount + CLOSED_LOGON_TICKS));
      if (closedLogons.size() > MAX_CLOSED_LOGONS) {
        closedLogons.pollFirstEntry();
      }
      var period = new GracePeriod(sessionId, PresenceUpdate.DISCONNECTED);
      broadcastUpdate(new SessionEvent(period, loop.getTimeNs()));
    }
  }

  /** Call for each frame from a client of the session, and each close other than a timeout. */
  public void onClientInput(long sessionId) {
    if (!unconfirmedIds.isEmpty()
        && !isResuming()
        && loop.getTimeNs() - resumeTimeNs > STALE_INPUT_NS
        && unconfirmedIds.remove(sessionId)) {
      broadcastUpdate(Objects.requireNonNull(latestLogons.get(sessionId)));
    }
  }

  public void onTick(boolean reachesAllShards) {
    checkForPause();
    connectedTickCount += reachesAllShards ? 1 : 0;
    while (!closedLogons.isEmpty()
        && closedLogons.firstEntry().getValue().evictionTick() <= connectedTickCount) {
      closedLogons.pollFirstEntry();
    }
  }

  /** Keeps {@code logon} for new links, because its own connection may close before they open. */
  public void onLaterLogon(SessionEvent logon) {
    latestLogons.computeIfPresent(
        logon.period().sessionId(),
        (_, known) -> logon.timeNs() - known.timeNs() > 0 ? logon : known);
  }

  public void onLinkOpen(Connection connection) {
    new PresenceUpdate(
            loopIndex,
            listLogons(/* confirmed= */ true),
            listLogons(/* confirmed= */ false),
            closedLogons.values().stream().map(ClosedLogon::logon).toList())
        .send(connection);
  }

  /** A client can vanish without a close, which a paused gateway does not notice. */
  private void checkForPause() {
    if (isResuming() && !latestLogons.isEmpty()) {
      resumeTimeNs = loop.getTimeNs();
      unconfirmedIds.addAll(latestLogons.keySet());
      broadcastUpdate(
          new PresenceUpdate(loopIndex, List.of(), List.copyOf(latestLogons.values()), List.of()));
    }
    tickTimeNs = loop.getTimeNs();
  }

  /** Returns whether this loop has been paused since its last tick. */
  private boolean isResuming() {
    return loop.getTimeNs() - tickTimeNs > MIN_PAUSE_NS;
  }

  private List<SessionEvent> listLogons(boolean confirmed) {
    return latestLogons.values().stream()
        .filter(logon -> confirmed == isConfirmed(logon.period().sessionId()))
        .toList();
  }

  private boolean isConfirmed(long sessionId) {
    return !isResuming() && !unconfirmedIds.contains(sessionId);
  }

  private void broadcastUpdate(SessionEvent event) {
    broadcastUpdate(new PresenceUpdate(loopIndex, List.of(event)));
  }

  private void broadcastUpdate(PresenceUpdate update) {
    for (MatchingLink link : links) {
      Connection connection = link.getConnection();
      if (connection != null) {
        update.send(connection);
      }
    }
  }
}
