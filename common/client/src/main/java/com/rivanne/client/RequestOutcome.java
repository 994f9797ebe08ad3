package com.rivanne.client;

import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;

/** What the results of a request and of a mass cancel have in common. */
public sealed interface RequestOutcome permits Result, MassCancelResult {
  Reason reason();

  default ResultStatus getStatus() {
    return reason().getStatus();
  }

  default boolean isAccepted() {
    return getStatus() == ResultStatus.ACCEPTED;
  }

  /** Returns whether a retry would get the same result. */
  default boolean isFinal() {
    return reason().endsRetries();
  }
}
