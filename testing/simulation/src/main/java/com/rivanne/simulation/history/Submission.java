package com.rivanne.simulation.history;

import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;

/**
 * One submission of a request to the client library, and its result.
 *
 * @param number the position among the trader's submissions
 * @param seenFillEpoch the highest epoch of a fill that the trader had received when it submitted
 * @param settledEpoch the highest epoch that any ledger replica had settled at {@code endTimeNs}
 */
public record Submission(
    Session session,
    long number,
    Request request,
    long seenFillEpoch,
    long startTimeNs,
    long endTimeNs,
    Reason reason,
    long orderId,
    long settledEpoch) {

  /** Identifies a client session. Send order holds within one, and not across a restart. */
  public record Session(int traderIndex, int restartCount, boolean cancelsOnDisconnect) {}

  public ResultStatus getStatus() {
    return reason.getStatus();
  }

  public boolean isFinal() {
    return getStatus().isFinal();
  }
}
