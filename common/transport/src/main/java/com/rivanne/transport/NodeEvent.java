package com.rivanne.transport;

import java.util.Locale;
import java.util.Optional;
import java.util.ServiceLoader;

/**
 * What a node reports in its event log. docs/operators/monitoring.md lists the fields of each.
 * Thread-safe.
 */
public enum NodeEvent {
  NODE_STARTED,
  NODE_UNRESPONSIVE,
  NODE_RESPONSIVE,
  NODE_SLOW,
  NODE_NO_LONGER_SLOW,
  LEADER_CHANGED,
  LEADERSHIP_GIVEN_UP,
  PEER_LOST,
  PEER_CONNECTED,
  SHARDS_UNREACHABLE,
  SHARDS_REACHABLE,
  CONNECTIVITY_CHANGED,
  REFUSALS_STARTED,
  REFUSALS_ENDED,
  LOGON,
  SESSION_ERROR,
  FIX_LOGON,
  FIX_LOGOUT,
  OPERATOR_ACTION;

  // Bound like a logger. A client or a simulation has none, and discards events.
  private static final Optional<NodeEventSink> SINK =
      ServiceLoader.load(NodeEventSink.class, NodeEvent.class.getClassLoader()).findFirst();

  /**
   * Queues this event, and never blocks.
   *
   * @param fields names and values in turn. Another thread formats the values, so they must be
   *     immutable.
   */
  public void logEvent(Object... fields) {
    SINK.ifPresent(sink -> sink.offerEvent(this, fields));
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
