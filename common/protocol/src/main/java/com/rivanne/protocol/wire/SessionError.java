package com.rivanne.protocol.wire;

/** Why the gateway closes a connection. It is the last message, unless its code says otherwise. */
public record SessionError(Code code, String message) {
  /** Describes the refusal of a position that belongs to the history {@code clientHistoryId}. */
  public static SessionError forChangedHistory(long clientHistoryId, long historyId) {
    if (HistoryIds.isDerived(historyId)
        || (historyId == 0 && HistoryIds.isDerived(clientHistoryId))) {
      return new SessionError(
          Code.INVALID_CURSOR,
          "the cursor belongs to another cluster: its history ID is %d, and this cluster's is %d"
              .formatted(clientHistoryId, historyId));
    }
    return new SessionError(
        Code.HISTORY_CHANGED,
        "the history changed from ID %d to %d in a restore or recovery, so acknowledged orders and fills may be lost; discard the cursor and reconcile"
            .formatted(clientHistoryId, historyId));
  }

  /** Describes the refusal of a cursor with history ID 0 that another cluster's ID marks. */
  public static SessionError forOtherCluster(long cursorClusterId, long clusterId) {
    return new SessionError(
        Code.INVALID_CURSOR,
        "the cursor belongs to another cluster: its cluster ID is %d, and this cluster's is %d"
            .formatted(cursorClusterId, clusterId));
  }

  /** The cause. The ordinal is the code on the wire, so only append constants. */
  public enum Code {
    /** A message was malformed, of another schema, or not allowed in the session's state. */
    PROTOCOL_VIOLATION,
    INVALID_CREDENTIAL,
    /** The subscription names a firm that the credential may not act for. */
    NOT_AUTHORIZED,
    /** The cursor or the fill epoch cannot come from this cluster. */
    INVALID_CURSOR,
    /** The gateway cannot serve the session now. */
    UNAVAILABLE,
    /** The client was silent, or did not read, for too long. */
    TIMEOUT,
    /**
     * The gateway is stopping or is cut off from shards, and serves the session for at most two
     * more seconds. The client should send no further request, await the outstanding results, and
     * then connect to another gateway.
     */
    GATEWAY_STOPPING,
    /**
     * A restore or recovery may have lost results, reports and nets that the client has received.
     * It must reconcile, and start again without its cursor.
     */
    HISTORY_CHANGED;

    /** Returns whether the same client can succeed by connecting again. */
    public boolean isRetryable() {
      return this == UNAVAILABLE || this == TIMEOUT || this == GATEWAY_STOPPING;
    }
  }
}
