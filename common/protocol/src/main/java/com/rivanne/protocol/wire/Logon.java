package com.rivanne.protocol.wire;

import com.rivanne.protocol.sbe.MessageHeaderEncoder;

/**
 * The first message of a connection.
 *
 * @param streamId identifies the client instance across reconnects
 * @param highestFillEpoch the highest epoch of a fill that the client has received, or 0
 * @param referenceDigest the digest of the reference data that the client has cached, or 0
 * @param sessionId identifies, within the credential, the owner of cancel-on-disconnect orders
 * @param gracePeriodMs how long the session's orders outlive its last connection, or 0 for always
 * @param historyId the history from which the client has its cursors and its fill epoch, or 0
 * @param schemaVersion that of the client, which limits the codes that it knows
 */
public record Logon(
    String token,
    long streamId,
    long highestFillEpoch,
    long referenceDigest,
    long sessionId,
    int gracePeriodMs,
    long historyId,
    int schemaVersion) {
  public static final int MAX_GRACE_PERIOD_MS = 60_000;

  public Logon {
    if (gracePeriodMs < 0 || gracePeriodMs > MAX_GRACE_PERIOD_MS) {
      throw new IllegalArgumentException(
          "gracePeriodMs " + gracePeriodMs + " is outside 0.." + MAX_GRACE_PERIOD_MS);
    }
  }

  /** Creates a logon of the current schema version. */
  public Logon(
      String token,
      long streamId,
      long highestFillEpoch,
      long referenceDigest,
      long sessionId,
      int gracePeriodMs,
      long historyId) {
    this(
        token,
        streamId,
        highestFillEpoch,
        referenceDigest,
        sessionId,
        gracePeriodMs,
        historyId,
        MessageHeaderEncoder.SCHEMA_VERSION);
  }

  /** Creates a logon without cancel-on-disconnect, for the initial history. */
  public Logon(String token, long streamId, long highestFillEpoch, long referenceDigest) {
    this(token, streamId, highestFillEpoch, referenceDigest, 0, 0, 0);
  }

  public Logon withHistoryId(long id) {
    return new Logon(
        token,
        streamId,
        highestFillEpoch,
        referenceDigest,
        sessionId,
        gracePeriodMs,
        id,
        schemaVersion);
  }

  /** Returns whether the logon shows that the client has received data of some history. */
  public boolean hasHistory() {
    return historyId != 0 || highestFillEpoch > 0;
  }

  public Logon withoutToken() {
    return new Logon(
        "",
        streamId,
        highestFillEpoch,
        referenceDigest,
        sessionId,
        gracePeriodMs,
        historyId,
        schemaVersion);
  }

  /** Omits the token, which is a secret. */
  @Override
  public String toString() {
    return "Logon[streamId=" + streamId + ", highestFillEpoch=" + highestFillEpoch + "]";
  }
}
