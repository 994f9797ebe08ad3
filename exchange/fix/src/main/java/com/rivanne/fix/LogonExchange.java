package com.rivanne.fix;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes the answer to a Logon and the initiator's next message for a round trip. Unlike a
 * TestRequest, that is no proof, because an initiator may send before it has the answer. So it
 * dates only cancels, whose loss is worse than their repeat. Owned by the event loop.
 */
final class LogonExchange {
  // Assumed behind a Logon whose answer the initiator provably did not await.
  private static final long MAX_TRANSIT_US = TimeUnit.SECONDS.toMicros(3);

  private final TimeInterval logonSendTime;
  private final long arrivalTimeUs;
  private final long answerTimeUs;
  private @Nullable TimeInterval nextSendTime;

  /** {@code logonSendTime} is by the initiator's clock, and the other times are by the loop's. */
  LogonExchange(TimeInterval logonSendTime, long arrivalTimeUs, long answerTimeUs) {
    this.logonSendTime = logonSendTime;
    this.arrivalTimeUs = arrivalTimeUs;
    this.answerTimeUs = answerTimeUs;
  }

  /** Notes the SendingTime of a message that follows the Logon. */
  void addMessage(TimeInterval sendTime) {
    if (nextSendTime == null) {
      nextSendTime = sendTime;
    }
  }

  /**
   * Returns a lower bound of the {@link InitiatorClock}'s offset at {@code creationTime}, or
   * Long.MIN_VALUE. {@code maxOffsetUs} is the upper bound from all of the connection's messages.
   */
  long estimateMinOffsetUs(TimeInterval creationTime, long maxOffsetUs) {
    if (nextSendTime == null) {
      return Long.MIN_VALUE;
    }
    long offsetUs = answerTimeUs - nextSendTime.maxUs();
    boolean pipelined = offsetUs > Math.min(maxOffsetUs, arrivalTimeUs - logonSendTime.minUs());
    // A request that is newer than the Logon cannot have been sent on an earlier connection.
    if (pipelined && creationTime.maxUs() <= logonSendTime.minUs()) {
      offsetUs = arrivalTimeUs - MAX_TRANSIT_US - logonSendTime.maxUs();
    }
    long driftUs =
        Math.abs(creationTime.minUs() - logonSendTime.minUs()) / InitiatorClock.US_PER_DRIFT_US;
    return Math.min(offsetUs, arrivalTimeUs - logonSendTime.maxUs()) - driftUs;
  }
}
