package com.rivanne.protocol.wire;

/**
 * The first message of a connection.
 *
 * @param streamId identifies the client instance across reconnects
 * @param highestFillEpoch the highest epoch of a fill that the client has received, or 0
 * @param referenceDigest the digest of the reference data that the client has cached, or 0
 * @param sessionId identifies, within the credential, the owner of cancel-on-disconnect orders
 * @param gracePeriodMs how long the session's orders outlive its last connection, or 0 for always
 * @param historyId the history from which the client has its cursors and its fill epoch, or 0
 */
public record Logon(
    String token,
    long streamId,
    long highestFillEpoch,
    long referenceDigest,
    long sessionId,
    int gracePeriodMs,
    long historyId) {
  public static final int MAX_GRACE_PERIOD_MS = 60_000;

  public Logon {
    if (gracePeriodMs < 0 || gracePeriodMs > MAX_GRACE_PERIOD_MS) {
      throw new IllegalArgumentException(
          "gracePeriodMs " + gracePeriodMs + " is outside 0.." + MAX_GRACE_PERIOD_MS);
    }
  }

  /** Creates a logon without cancel-on-disconnect, for the initial history. */
  public Logon(String token, long streamId, long highestFillEpoch, long referenceDigest) {
    this(token, streamId, highestFillEpoch, referenceDigest, 0, 0, 0);
  }

  public Logon withHistoryId(long id) {
    return new Logon(
        token, streamId, highestFillEpoch, referenceDigest, sessionId, gracePeriodMs, id);
  }

  /** Returns whether the logon shows that the client has received data of some history. */
  public boolean hasHistory() {
    return historyId != 0 || highestFillEpoch > 0;
  }

  public Logon withoutToken() {
    return new Logon(
        "", streamId, highestFillEpoch, referenceDigest, sessionId, gracePeriodMs, historyId);
  }

  /** Omits the token, which is a secret. */
  @Override
  public String toString() {
    return "Logon[streamId=" + streamId + ", highestFillEpoch=" + highestFillEpoch + "]";
  }
}
