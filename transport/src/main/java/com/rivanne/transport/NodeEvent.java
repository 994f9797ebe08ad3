package com.rivanne.transport;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a node reports in its event log. docs/monitoring.md lists the fields of each. Thread-safe.
 */
public enum NodeEvent {
  NODE_STARTED,
  NODE_UNRESPONSIVE,
  NODE_RESPONSIVE,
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

  private static volatile @Nullable NodeEventLog log;

  /**
   * Sets the log of this process. Without one, as in a client or a simulation, events are
   * discarded.
   */
  public static void setLog(NodeEventLog value) {
    log = value;
  }

  /**
   * Queues this event, and never blocks.
   *
   * @param fields names and values in turn. Another thread formats the values, so they must be
   *     immutable.
   */
  public void logEvent(Object... fields) {
    NodeEventLog current = log;
    if (current != null) {
      current.offerEvent(this, fields);
    }
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
