package com.rivanne.node.control;

import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.shard.ForwardedPresence;
import com.rivanne.cluster.shard.PresenceBarrier;
import com.rivanne.node.control.LinkPresence.GatewayLoop;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.OffloadableConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * What one matching loop has seen of the cancel-on-disconnect sessions on all gateways, whether or
 * not it leads a shard. A leader counts time in ticks, so a pause of this node expires nothing.
 * Loop-owned.
 */
public final class SessionPresence {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  // Below the 5 s after which a gateway replaces a silent link.
  private static final long MIN_PAUSE_NS = Duration.ofSeconds(3).toNanos();

  private final List<LinkPresence> links = new ArrayList<>();
  private final List<DisconnectWatcher> watchers = new ArrayList<>();
  // Of the sessions that have lost a connection within the longest grace period, oldest first.
  private final SequencedMap<Long, ConnectionEnd> connectionEnds = new LinkedHashMap<>();
  private final Dismissals dismissals = new Dismissals();
  // The start times of those whose own link tells of their sessions, if only by its silence or its
  // close. A loop with another start time has restarted, and has yet to connect.
  private final Map<GatewayLoop, Long> linkedLoops = new HashMap<>();
  // The gateways that have closed a working link, and so refuse a client's connection at once.
  private final BitSet exitedGatewayIds = new BitSet();
  private final EventLoop loop;
  private final ClusterView view;
  // Until this tick, a dismissed client may still be waiting for a gateway that was silent.
  private long silenceExpiryTick;
  private long tick;
  private long tickTimeNs;
  private long pauseExpiryTick;
  // Until this tick, a gateway that this loop has yet to hear from may still be connecting.
  private long startupEndTick = Long.MAX_VALUE;
  private long barrierTick;
  private long announcedDrainedTick;

  /** The latest time at which a session was connected, which is kept until {@code evictionTick}. */
  private record ConnectionEnd(long timeNs, long evictionTick) {}

  public SessionPresence(EventLoop loop, ClusterView view) {
    this.loop = loop;
    this.view = view;
    tickTimeNs = loop.getTimeNs();
  }

  public LinkPresence addLink(OffloadableConnection connection) {
    var link = new LinkPresence(this, connection);
    links.add(link);
    return link;
  }

  /** Call once in each {@link #TICK_INTERVAL}. */
  public void onTick() {
    long nowNs = loop.getTimeNs();
    if (nowNs - tickTimeNs > MIN_PAUSE_NS) {
      pauseExpiryTick = tick + LinkPresence.MAX_SILENT_TICKS;
    }
    tickTimeNs = nowNs;
    // Only the first link shows that gateways can connect.
    if (startupEndTick == Long.MAX_VALUE && !links.isEmpty()) {
      startupEndTick = tick + LinkPresence.MAX_SILENT_TICKS;
    }
    links.forEach(LinkPresence::onTick);
    links.removeIf(LinkPresence::hasEnded);
    tick++;
    endDismissals();
    evictConnectionEnds();
    watchers.forEach(DisconnectWatcher::onTick);
  }

  /** Keeps periods from starting while the sessions' gateway loop has yet to connect. */
  public void applyForwarded(ForwardedPresence sessions) {
    var source = new GatewayLoop(sessions.gatewayId(), sessions.loopIndex());
    if (!isLinked(source, sessions.startTimeNs())) {
      sessions.sessionIds().forEach(sessionId -> onDismissal(sessionId, /* hasRelay= */ false));
    }
  }

  /** Returns whether {@code source} had yet to connect. */
  boolean addLinkedLoop(GatewayLoop source, long startTimeNs) {
    boolean wasLinked = isLinked(source, startTimeNs);
    linkedLoops.put(source, startTimeNs);
    return !wasLinked;
  }

  private boolean isLinked(GatewayLoop source, long startTimeNs) {
    return Long.valueOf(startTimeNs).equals(linkedLoops.get(source));
  }

  /** Call when this node has closed a working link, which {@code source} will replace. */
  void expectLink(GatewayLoop source) {
    if (links.stream().noneMatch(link -> !link.isClosed() && link.hasSource(source))) {
      linkedLoops.remove(source);
    }
  }

  void setGatewayExited(int gatewayId, boolean exited) {
    exitedGatewayIds.set(gatewayId, exited);
  }

  long getTick() {
    return tick;
  }

  /** Returns the tick that ends a period which starts now. The next tick can come at once. */
  long computeDeadlineTick(long periodMs) {
    return tick + 1 + Math.ceilDiv(periodMs, TICK_INTERVAL.toMillis());
  }

  /** Returns what remains of {@code periodMs} after a session's last connection, or 0 or less. */
  long computeRemainingMs(long sessionId, long periodMs) {
    ConnectionEnd end = connectionEnds.get(sessionId);
    return end == null ? 0 : periodMs - Duration.ofNanos(getTimeNs() - end.timeNs()).toMillis();
  }

  /**
   * Returns the latest tick before which this loop has read every logon that a gateway has sent. It
   * is 0 while gateways may be connecting after this loop's start or pause.
   */
  long getDrainedTick() {
    return tick < startupEndTick || wasPausedRecently()
        ? 0
        : links.stream().mapToLong(LinkPresence::getDrainedTick).min().orElse(tick);
  }

  /** Asks every gateway loop for the echo that advances {@link #getDrainedTick} to this tick. */
  void sendBarriers() {
    if (barrierTick < tick) {
      barrierTick = tick;
      links.forEach(link -> link.sendBarrier(new PresenceBarrier(tick)));
    }
  }

  void onBarrierEcho() {
    long drainedTick = getDrainedTick();
    if (drainedTick > announcedDrainedTick) {
      announcedDrainedTick = drainedTick;
      watchers.forEach(DisconnectWatcher::expireDueOwners);
    }
  }

  boolean isConnected(long sessionId) {
    return links.stream().anyMatch(link -> link.isConnected(sessionId));
  }

  /** Returns whether a session has a connection, even an unconfirmed or just dismissed one. */
  boolean mayBeConnected(long sessionId) {
    return dismissals.contains(sessionId)
        || links.stream().anyMatch(link -> link.mayBeConnected(sessionId));
  }

  boolean hasOpenLink() {
    return links.stream().anyMatch(link -> !link.isClosed());
  }

  /**
   * Treats the session as connected and silent, until it logs on or the silence has lasted 3 s. If
   * it {@code hasRelay}, that continues while its client may be waiting for a silent gateway.
   */
  void onDismissal(long sessionId, boolean hasRelay) {
    dismissals.addSession(sessionId, tick, hasRelay);
  }

  void clearDismissal(long sessionId) {
    dismissals.removeSession(sessionId);
  }

  void addWatcher(DisconnectWatcher watcher) {
    watchers.add(watcher);
  }

  void removeWatcher(DisconnectWatcher watcher) {
    watchers.remove(watcher);
  }

  /** Returns whether this loop is resuming from a pause, or has done so in the last 3 s. */
  boolean wasPausedRecently() {
    return tick < pauseExpiryTick || loop.getTimeNs() - tickTimeNs > MIN_PAUSE_NS;
  }

  long getTimeNs() {
    return loop.getTimeNs();
  }

  /** Returns the links that were accepted before {@code link}, which must not have ended. */
  List<LinkPresence> getLinksBefore(LinkPresence link) {
    return links.subList(0, links.indexOf(link));
  }

  void onConnect(long sessionId) {
    watchers.forEach(watcher -> watcher.watchSession(sessionId));
  }

  void onDisconnect(long sessionId, long timeNs) {
    recordConnectionEnd(sessionId, timeNs);
    if (!isConnected(sessionId)) {
      watchers.forEach(watcher -> watcher.restartPeriods(sessionId));
    }
  }

  /** Counts the periods that {@link #onDisconnect} has started from the last connection's end. */
  void backdatePeriods(long sessionId) {
    if (!isConnected(sessionId)) {
      watchers.forEach(watcher -> watcher.backdatePeriods(sessionId));
    }
  }

  /** The connection may have ended long ago, so running periods continue. */
  void onUnconfirmedDisconnect(long sessionId) {
    if (!mayBeConnected(sessionId)) {
      watchers.forEach(watcher -> watcher.startMissingPeriods(sessionId));
    }
  }

  /** Records that a session was connected until at least {@code timeNs}. */
  void recordConnectionEnd(long sessionId, long timeNs) {
    ConnectionEnd known = connectionEnds.get(sessionId);
    connectionEnds.putLast(
        sessionId,
        new ConnectionEnd(
            known == null ? timeNs : selectLaterTimeNs(timeNs, known.timeNs()),
            computeDeadlineTick(Logon.MAX_GRACE_PERIOD_MS)));
  }

  static long selectLaterTimeNs(long firstNs, long secondNs) {
    return firstNs - secondNs > 0 ? firstNs : secondNs;
  }

  private void endDismissals() {
    if (dismissals.isEmpty()) {
      return;
    }
    if (isAnyGatewaySilent()) {
      silenceExpiryTick = tick + LinkPresence.MAX_SILENT_TICKS;
    }
    dismissals
        .removeEnded(tick, sessionId -> tick < silenceExpiryTick && !isConnected(sessionId))
        .forEach(sessionId -> onDisconnect(sessionId, getTimeNs()));
  }

  private boolean isAnyGatewaySilent() {
    var answeringIds = (BitSet) exitedGatewayIds.clone();
    links.stream()
        .filter(link -> !link.isClosed() && link.hasRecentFrame())
        .forEach(link -> answeringIds.set(link.getGatewayId()));
    return view.getConfig().getNodes(Role.GATEWAY).stream()
        .anyMatch(gateway -> !answeringIds.get(gateway.id()));
  }

  private void evictConnectionEnds() {
    while (!connectionEnds.isEmpty()
        && connectionEnds.firstEntry().getValue().evictionTick() <= tick) {
      connectionEnds.pollFirstEntry();
    }
  }
}
