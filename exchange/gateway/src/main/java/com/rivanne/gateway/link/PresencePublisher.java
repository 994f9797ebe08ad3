package com.rivanne.gateway.link;

import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.cluster.shard.PresenceUpdate.SessionEvent;
import com.rivanne.cluster.shard.PresenceUpdate.State;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  private final EventLoop loop;
  private final int loopIndex;
  private final Collection<MatchingLink> links;
  private final Map<Long, Integer> connectionCounts = new HashMap<>();
  private final Map<Long, Long> logonTimesNs = new LinkedHashMap<>();
  // The latest end of a connection, for each session that has another.
  private final Map<Long, Long> endTimesNs = new HashMap<>();
  private final Set<Long> unconfirmedIds = new HashSet<>();
  private long tickTimeNs;
  private long resumeTimeNs;

  public PresencePublisher(EventLoop loop, int loopIndex, Collection<MatchingLink> links) {
    this.loop = loop;
    this.loopIndex = loopIndex;
    this.links = links;
    tickTimeNs = loop.getTimeNs();
  }

  public void addConnection(long sessionId) {
    connectionCounts.merge(sessionId, 1, Integer::sum);
    logonTimesNs.put(sessionId, loop.getTimeNs());
    unconfirmedIds.remove(sessionId);
    broadcastEvents(List.of(createLogonEvent(sessionId, State.CONNECTED)));
  }

  /** The connection's client has been gone for {@code absentMs}. */
  public void removeConnection(long sessionId, int absentMs) {
    long nowNs = loop.getTimeNs();
    long endTimeNs =
        endTimesNs.merge(
            sessionId,
            nowNs - TimeUnit.MILLISECONDS.toNanos(absentMs),
            (known, added) -> known - added > 0 ? known : added);
    if (connectionCounts.merge(sessionId, -1, Integer::sum) == 0) {
      connectionCounts.remove(sessionId);
      logonTimesNs.remove(sessionId);
      endTimesNs.remove(sessionId);
      unconfirmedIds.remove(sessionId);
      State state = absentMs == 0 ? State.DISCONNECTED : State.DISCONNECTED_EARLIER;
      broadcastEvents(List.of(new SessionEvent(sessionId, state, endTimeNs)));
    }
  }

  /** Call for each frame from a client of the session, and each close other than a timeout. */
  public void onClientInput(long sessionId) {
    if (!unconfirmedIds.isEmpty()
        && !isResuming()
        && loop.getTimeNs() - resumeTimeNs > STALE_INPUT_NS
        && unconfirmedIds.remove(sessionId)) {
      broadcastEvents(List.of(createLogonEvent(sessionId, State.CONNECTED)));
    }
  }

  /** Call when this gateway sends the session's client away, or refuses its logon. */
  public void onDismissal(long sessionId) {
    broadcastEvents(List.of(new SessionEvent(sessionId, State.DISMISSED, loop.getTimeNs())));
  }

  /** Detects a pause, in which a client can have vanished without a close. */
  public void onTick() {
    if (isResuming() && !logonTimesNs.isEmpty()) {
      resumeTimeNs = loop.getTimeNs();
      unconfirmedIds.addAll(logonTimesNs.keySet());
      broadcastEvents(listSessions());
    }
    tickTimeNs = loop.getTimeNs();
  }

  public void onLinkOpen(Connection connection) {
    new PresenceUpdate(loopIndex, listSessions()).send(connection);
  }

  /** Returns whether this loop has been paused since its last tick. */
  private boolean isResuming() {
    return loop.getTimeNs() - tickTimeNs > MIN_PAUSE_NS;
  }

  private List<SessionEvent> listSessions() {
    return logonTimesNs.keySet().stream().map(id -> createLogonEvent(id, getState(id))).toList();
  }

  private State getState(long sessionId) {
    return isResuming() || unconfirmedIds.contains(sessionId) ? State.UNCONFIRMED : State.CONNECTED;
  }

  private SessionEvent createLogonEvent(long sessionId, State state) {
    return new SessionEvent(sessionId, state, Objects.requireNonNull(logonTimesNs.get(sessionId)));
  }

  private void broadcastEvents(List<SessionEvent> events) {
    var update = new PresenceUpdate(loopIndex, events);
    links.forEach(link -> link.sendOnAllConnections(update::send));
  }
}
