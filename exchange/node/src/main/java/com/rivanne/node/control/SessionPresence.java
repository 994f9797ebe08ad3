package com.rivanne.node.control;

import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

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
  // Of the sessions that have lost a connection within their grace periods.
  private final Map<Long, ConnectionEnd> connectionEnds = new HashMap<>();
  // Of the sessions that are connected or in connectionEnds.
  private final Map<Long, SessionLogon> latestLogons = new HashMap<>();
  private final EventLoop loop;
  private long tick;
  private long tickTimeNs;
  private long pauseExpiryTick;

  /** A logon at {@code timeNs} of this loop's clock. */
  record SessionLogon(long periodMs, long timeNs) {}

  /** The latest time at which a session was connected, which is kept until {@code evictionTick}. */
  private record ConnectionEnd(long timeNs, long evictionTick) {}

  public SessionPresence(EventLoop loop) {
    this.loop = loop;
    tickTimeNs = loop.getTimeNs();
  }

  public LinkPresence addLink(Connection connection) {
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
    links.forEach(LinkPresence::onTick);
    links.removeIf(LinkPresence::hasEnded);
    tick++;
    evictConnectionEnds();
    watchers.forEach(DisconnectWatcher::onTick);
  }

  long getTick() {
    return tick;
  }

  /** Returns the tick that ends a period which starts now. The next tick can come at once. */
  long computeDeadlineTick(long periodMs) {
    return tick + 1 + Math.ceilDiv(periodMs, TICK_INTERVAL.toMillis());
  }

  /** Returns what remains of the period after a session's latest connection, or 0 or less. */
  long computeRemainingMs(long sessionId) {
    ConnectionEnd end = connectionEnds.get(sessionId);
    return end == null
        ? 0
        : getLatestPeriodMs(sessionId) - Duration.ofNanos(getTimeNs() - end.timeNs()).toMillis();
  }

  /** Returns whether a session has a connection, even an unconfirmed one. */
  boolean mayBeConnected(long sessionId) {
    return links.stream().anyMatch(link -> link.mayBeConnected(sessionId));
  }

  /** As {@link #mayBeConnected}, for a connection whose period is at most {@code maxPeriodMs}. */
  boolean mayBeConnectedWithPeriod(long sessionId, long maxPeriodMs) {
    return links.stream()
        .anyMatch(
            link -> link.mayBeConnected(sessionId) && link.getPeriodMs(sessionId) <= maxPeriodMs);
  }

  /** Returns the grace period of a session's latest logon, or 0 if it is not connected. */
  long getConnectedPeriodMs(long sessionId) {
    return isConnected(sessionId) ? getLatestPeriodMs(sessionId) : 0;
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

  void onConnect(long sessionId, SessionLogon logon) {
    // An earlier connection can outlast a later one, and a new link repeats its logon.
    SessionLogon latest =
        links.stream()
            .map(link -> link.findClosedLogon(sessionId))
            .filter(Objects::nonNull)
            .reduce(
                selectLaterLogon(latestLogons.getOrDefault(sessionId, logon), logon),
                SessionPresence::selectLaterLogon);
    latestLogons.put(sessionId, latest);
    links.forEach(link -> link.replaceLogon(sessionId, latest));
    watchers.forEach(watcher -> watcher.watchSession(sessionId));
  }

  void onDisconnect(long sessionId, SessionLogon logon, long timeNs) {
    recordConnectionEnd(sessionId, logon, timeNs);
    if (!isConnected(sessionId)) {
      watchers.forEach(watcher -> watcher.startPeriod(sessionId, logon.periodMs()));
    }
  }

  /** The connection may have ended long ago, so a running period continues. */
  void onUnconfirmedDisconnect(long sessionId, SessionLogon logon) {
    if (!mayBeConnected(sessionId)) {
      watchers.forEach(watcher -> watcher.startPeriodIfAbsent(sessionId, logon.periodMs()));
    }
  }

  /** Records that a session was connected until {@code timeNs} or its logon, whichever is later. */
  void recordConnectionEnd(long sessionId, SessionLogon logon, long timeNs) {
    ConnectionEnd known = connectionEnds.get(sessionId);
    long endNs = selectLaterTimeNs(timeNs, logon.timeNs());
    connectionEnds.put(
        sessionId,
        new ConnectionEnd(
            known == null ? endNs : selectLaterTimeNs(endNs, known.timeNs()),
            computeDeadlineTick(logon.periodMs())));
  }

  private static SessionLogon selectLaterLogon(SessionLogon known, SessionLogon added) {
    return known.timeNs() - added.timeNs() > 0 ? known : added;
  }

  private static long selectLaterTimeNs(long firstNs, long secondNs) {
    return firstNs - secondNs > 0 ? firstNs : secondNs;
  }

  private void evictConnectionEnds() {
    for (var iterator = connectionEnds.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<Long, ConnectionEnd> entry = iterator.next();
      long sessionId = entry.getKey();
      if (entry.getValue().evictionTick() > tick) {
        continue;
      }
      if (isConnected(sessionId)) {
        iterator.remove();
      } else if (!mayBeConnected(sessionId)) {
        iterator.remove();
        latestLogons.remove(sessionId);
      }
    }
  }

  private boolean isConnected(long sessionId) {
    for (LinkPresence link : links) {
      if (link.isConnected(sessionId)) {
        return true;
      }
    }
    return false;
  }

  private long getLatestPeriodMs(long sessionId) {
    return Objects.requireNonNull(latestLogons.get(sessionId)).periodMs();
  }
}
