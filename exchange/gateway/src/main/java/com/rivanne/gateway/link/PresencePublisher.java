package com.rivanne.gateway.link;

import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.cluster.shard.PresenceUpdate.SessionEvent;
import com.rivanne.cluster.shard.PresenceUpdate.State;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.Presence;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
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

  private static final int TICKS_PER_FORWARDING = 5;
  private static final long RECENT_DISMISSAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long UNREPORTED_DISMISSAL_NS =
      TimeUnit.MILLISECONDS.toNanos(Logon.MAX_GRACE_PERIOD_MS);

  /** Takes the sessions to report to {@code nodeIds} through other gateways. */
  public interface Forwarder {
    void reportSessions(
        int loopIndex, long startTimeNs, List<Integer> nodeIds, List<Long> sessionIds);
  }

  /** Each new link gets {@code event} for {@code retentionNs}. */
  private record Dismissal(SessionEvent event, long retentionNs) {}

  private final EventLoop loop;
  private final int loopIndex;
  private final long startTimeNs;
  private final Collection<MatchingLink> links;
  private final Map<Long, Integer> connectionCounts = new HashMap<>();
  // Not in connectionCounts. A session is provisional while it has only such connections.
  private final Map<Long, Integer> provisionalCounts = new LinkedHashMap<>();
  private final Map<Long, Long> logonTimesNs = new LinkedHashMap<>();
  // The latest end of a connection, for each session that has another.
  private final Map<Long, Long> endTimesNs = new HashMap<>();
  private final Set<Long> unconfirmedIds = new HashSet<>();
  // By session ID, the connections that act for another client, even those whose logon is refused.
  private final Map<Long, Integer> relayCounts = new HashMap<>();
  private final Map<Long, Dismissal> dismissalsById = new LinkedHashMap<>();
  private Forwarder forwarder = (_, _, _, _) -> {};
  private long tickCount;
  private long tickTimeNs;
  private long resumeTimeNs;

  public PresencePublisher(EventLoop loop, int loopIndex, Collection<MatchingLink> links) {
    this.loop = loop;
    this.loopIndex = loopIndex;
    this.links = links;
    startTimeNs = loop.getTimeNs();
    tickTimeNs = startTimeNs;
  }

  public void setForwarder(Forwarder value) {
    forwarder = value;
  }

  public void addRelay(long sessionId) {
    relayCounts.merge(sessionId, 1, Integer::sum);
  }

  public void removeRelay(long sessionId) {
    relayCounts.computeIfPresent(sessionId, (_, count) -> count == 1 ? null : count - 1);
  }

  /**
   * Changes the state of one connection, which is {@code ABSENT} before its logon and after its
   * close. If it stops counting, its client has been gone for {@code absentMs}.
   */
  public void changeState(long sessionId, Presence.State from, Presence.State to, int absentMs) {
    // The additions come first, so that shards see no gap.
    if (isCounted(to) && !isCounted(from)) {
      addConnection(sessionId);
    }
    if (to == Presence.State.PROVISIONAL && from != to) {
      changeProvisionalCount(sessionId, 1);
    }
    if (isCounted(from) && !isCounted(to)) {
      removeConnection(sessionId, absentMs);
    }
    if (from == Presence.State.PROVISIONAL && from != to) {
      changeProvisionalCount(sessionId, -1);
    }
  }

  private static boolean isCounted(Presence.State state) {
    return state == Presence.State.PRESENT || state == Presence.State.UNVERIFIED;
  }

  private void changeProvisionalCount(long sessionId, int change) {
    int count = provisionalCounts.merge(sessionId, change, Integer::sum);
    provisionalCounts.remove(sessionId, 0);
    if (!connectionCounts.containsKey(sessionId)) {
      State state = count == 0 ? State.DISCONNECTED : State.PROVISIONAL;
      broadcastEvents(List.of(new SessionEvent(sessionId, state, loop.getTimeNs())));
    }
  }

  private void addConnection(long sessionId) {
    dismissalsById.remove(sessionId);
    connectionCounts.merge(sessionId, 1, Integer::sum);
    logonTimesNs.put(sessionId, loop.getTimeNs());
    unconfirmedIds.remove(sessionId);
    broadcastEvents(List.of(createLogonEvent(sessionId, State.CONNECTED)));
  }

  private void removeConnection(long sessionId, int absentMs) {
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
      var disconnect = new SessionEvent(sessionId, state, endTimeNs);
      broadcastEvents(
          provisionalCounts.containsKey(sessionId)
              ? List.of(disconnect, createProvisionalEvent(sessionId))
              : List.of(disconnect));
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
    boolean isRelay = relayCounts.containsKey(sessionId);
    State state = isRelay ? State.DISMISSED_BY_RELAY : State.DISMISSED;
    var event = new SessionEvent(sessionId, state, loop.getTimeNs());
    // A relay's client may be refused no further logon before the nodes have restarted.
    boolean unreported = isRelay && links.stream().noneMatch(MatchingLink::isReachable);
    dismissalsById.put(
        sessionId,
        new Dismissal(event, unreported ? UNREPORTED_DISMISSAL_NS : RECENT_DISMISSAL_NS));
    broadcastEvents(List.of(event));
  }

  /** Detects a pause, in which a client can have vanished without a close. */
  public void onTick() {
    if (isResuming() && !logonTimesNs.isEmpty()) {
      resumeTimeNs = loop.getTimeNs();
      unconfirmedIds.addAll(logonTimesNs.keySet());
      broadcastEvents(listSessions());
    }
    tickTimeNs = loop.getTimeNs();
    if (++tickCount % TICKS_PER_FORWARDING == 0) {
      dismissalsById.values().removeIf(each -> getAgeNs(each) > each.retentionNs());
      forwardSessions();
    }
  }

  public void onLinkOpen(Connection connection) {
    List<SessionEvent> events = new ArrayList<>(listSessions());
    listProvisionalIds().forEach(sessionId -> events.add(createProvisionalEvent(sessionId)));
    dismissalsById.values().forEach(dismissal -> events.add(dismissal.event()));
    new PresenceUpdate(loopIndex, startTimeNs, events).send(connection);
  }

  private long getAgeNs(Dismissal dismissal) {
    return loop.getTimeNs() - dismissal.event().timeNs();
  }

  private void forwardSessions() {
    List<Integer> nodeIds =
        links.stream()
            .filter(link -> link.getConnection() == null)
            .map(MatchingLink::getNodeId)
            .distinct()
            .toList();
    if (nodeIds.isEmpty()) {
      return;
    }
    List<Long> sessionIds = new ArrayList<>(logonTimesNs.keySet());
    sessionIds.addAll(listProvisionalIds());
    dismissalsById.values().stream()
        .filter(dismissal -> getAgeNs(dismissal) <= RECENT_DISMISSAL_NS)
        .forEach(dismissal -> sessionIds.add(dismissal.event().sessionId()));
    if (!sessionIds.isEmpty()) {
      forwarder.reportSessions(loopIndex, startTimeNs, nodeIds, sessionIds);
    }
  }

  /** Returns whether this loop has been paused since its last tick. */
  private boolean isResuming() {
    return loop.getTimeNs() - tickTimeNs > MIN_PAUSE_NS;
  }

  private List<SessionEvent> listSessions() {
    return logonTimesNs.keySet().stream().map(id -> createLogonEvent(id, getState(id))).toList();
  }

  private List<Long> listProvisionalIds() {
    return provisionalCounts.keySet().stream()
        .filter(sessionId -> !connectionCounts.containsKey(sessionId))
        .toList();
  }

  private SessionEvent createProvisionalEvent(long sessionId) {
    return new SessionEvent(sessionId, State.PROVISIONAL, loop.getTimeNs());
  }

  private State getState(long sessionId) {
    return isResuming() || unconfirmedIds.contains(sessionId) ? State.UNCONFIRMED : State.CONNECTED;
  }

  private SessionEvent createLogonEvent(long sessionId, State state) {
    return new SessionEvent(sessionId, state, Objects.requireNonNull(logonTimesNs.get(sessionId)));
  }

  private void broadcastEvents(List<SessionEvent> events) {
    var update = new PresenceUpdate(loopIndex, startTimeNs, events);
    links.forEach(link -> link.sendOnAllConnections(update::send));
  }
}
