package com.rivanne.client;

import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;

/**
 * The outcome of a request.
 *
 * @param orderId the venue's ID of the order, or 0 unless the request was accepted
 */
public record Result(Request request, Reason reason, long orderId) {
  public ResultStatus getStatus() {
    return reason.getStatus();
  }

  public boolean isAccepted() {
    return getStatus() == ResultStatus.ACCEPTED;
  }

  /** Returns whether a retry would get the same result. */
  public boolean isFinal() {
    return getStatus().isFinal();
  }
}
