package com.rivanne.verification.check;

import com.rivanne.protocol.ResultStatus;
import com.rivanne.verification.event.Event;
import org.jspecify.annotations.Nullable;

/**
 * One submission of a request.
 *
 * @param answer null if the record has none
 * @param causeEpoch the highest epoch of a fill that the client had received before it sent this
 */
record Attempt(Event.Sent sent, Event.@Nullable Answered answer, long causeEpoch) {
  /** Returns whether the answer says that this attempt did nothing. */
  boolean isRefused() {
    return getStatus() == ResultStatus.BUSY || getStatus() == ResultStatus.UNAVAILABLE;
  }

  ResultStatus getStatus() {
    return answer == null ? ResultStatus.UNKNOWN : answer.reason().getStatus();
  }

  long getAnsweredNs() {
    return answer == null ? Long.MAX_VALUE : answer.timeNs();
  }
}
