package com.rivanne.protocol.wire;

/**
 * The first message of a connection.
 *
 * @param streamId identifies the client instance across reconnects
 * @param highestFillEpoch the highest epoch of a fill that the client has received, or 0
 * @param referenceDigest the digest of the reference data that the client has cached, or 0
 */
public record Logon(String token, long streamId, long highestFillEpoch, long referenceDigest) {
  /** Omits the token, which is a secret. */
  @Override
  public String toString() {
    return "Logon[streamId=" + streamId + ", highestFillEpoch=" + highestFillEpoch + "]";
  }
}
