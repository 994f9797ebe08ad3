package com.rivanne.fix;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.OrigSendingTime;
import quickfix.field.SendingTime;
import quickfix.field.TestReqID;
import quickfix.field.TransactTime;

/**
 * Converts an initiator's timestamps to the event loop's time, so that no clocks need to agree. The
 * offset is that of the message with the shortest transit, and so a request that was delayed does
 * not seem newer. A step back of the initiator's clock looks like a delay, until a Heartbeat seems
 * to precede its TestRequest. Owned by the event loop.
 */
final class InitiatorClock {
  private static final int TIMESTAMP_LENGTH_WITHOUT_FRACTION = "YYYYMMDD-HH:MM:SS".length();
  // The offset may grow by 100 microseconds in a second, because the clocks drift.
  private static final long NS_PER_DRIFT_US = 10_000_000;
  private static final long TIMESTAMP_RESOLUTION_US = 1000;
  private static final long PROBE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final Consumer<String> testRequestSender;
  private long offsetUs = Long.MAX_VALUE / 2;
  private long measuredAtNs;
  private long probeCount;
  private OptionalLong probedAtNs = OptionalLong.empty();
  private OptionalLong verifiedAtNs = OptionalLong.empty();

  /**
   * The times of a request.
   *
   * @param creationTimeUs by the initiator's clock, when it was created or, if earlier, first sent
   * @param sendTimeUs its SendingTime
   * @param arrivalTimeNs by the loop's clock
   */
  record RequestTimes(long creationTimeUs, long sendTimeUs, long arrivalTimeNs) {
    /** Returns the loop's time of the creation if the request had no transit time. */
    long computeLatestCreationTimeUs() {
      return TimeUnit.NANOSECONDS.toMicros(arrivalTimeNs)
          - Math.max(0, sendTimeUs - creationTimeUs);
    }
  }

  /** {@code testRequestSender} takes a TestReqID. */
  InitiatorClock(Consumer<String> testRequestSender) {
    this.testRequestSender = testRequestSender;
  }

  /** Notes that {@code message} has arrived by {@code nowNs}. */
  void addMessage(Message message, long nowNs) throws FieldNotFound {
    long measuredUs = computeOffsetUs(message, nowNs);
    if (measuredUs <= getOffsetUs(nowNs)) {
      offsetUs = measuredUs;
      measuredAtNs = nowNs;
    }
  }

  /** As {@link #addMessage}, for a request with a TransactTime. */
  RequestTimes addRequest(Message request, long nowNs) throws FieldNotFound {
    addMessage(request, nowNs);
    long timeUs = readTimeUs(request, TransactTime.FIELD);
    if (request.getHeader().isSetField(OrigSendingTime.FIELD)) {
      timeUs = Math.min(timeUs, readTimeUs(request.getHeader(), OrigSendingTime.FIELD));
    }
    return new RequestTimes(timeUs, readTimeUs(request.getHeader(), SendingTime.FIELD), nowNs);
  }

  /** Returns the loop's time, in microseconds, at which a request was created. */
  long computeCreationTimeUs(RequestTimes times, long nowNs) {
    return times.creationTimeUs() + getOffsetUs(nowNs);
  }

  /**
   * Returns whether a TestRequest from {@code sinceNs} on has been answered, and otherwise sends
   * one unless one is pending.
   */
  boolean verifyOffset(long sinceNs, long nowNs) {
    if (verifiedAtNs.isPresent() && verifiedAtNs.getAsLong() - sinceNs >= 0) {
      return true;
    }
    if (probedAtNs.isEmpty() || nowNs - probedAtNs.getAsLong() >= PROBE_TIMEOUT_NS) {
      probedAtNs = OptionalLong.of(nowNs);
      testRequestSender.accept(formatProbeId(++probeCount));
    }
    return false;
  }

  /** Returns whether {@code heartbeat} answers the TestRequest of {@link #verifyOffset}. */
  boolean applyHeartbeat(Message heartbeat, long nowNs) throws FieldNotFound {
    if (probedAtNs.isEmpty()
        || !Fields.getText(heartbeat, TestReqID.FIELD, "").equals(formatProbeId(probeCount))) {
      return false;
    }
    long minOffsetUs = computeOffsetUs(heartbeat, probedAtNs.getAsLong()) - TIMESTAMP_RESOLUTION_US;
    if (minOffsetUs > getOffsetUs(nowNs)) {
      offsetUs = computeOffsetUs(heartbeat, nowNs);
      measuredAtNs = nowNs;
    }
    verifiedAtNs = probedAtNs;
    probedAtNs = OptionalLong.empty();
    return true;
  }

  private long getOffsetUs(long nowNs) {
    return offsetUs + (nowNs - measuredAtNs) / NS_PER_DRIFT_US;
  }

  private static String formatProbeId(long number) {
    return "clock-" + number;
  }

  /** Returns the offset that holds if {@code message} was sent at the loop's {@code timeNs}. */
  private static long computeOffsetUs(Message message, long timeNs) throws FieldNotFound {
    Message.Header header = message.getHeader();
    boolean truncated =
        header.getString(SendingTime.FIELD).length() <= TIMESTAMP_LENGTH_WITHOUT_FRACTION;
    long latestSendTimeUs =
        readTimeUs(header, SendingTime.FIELD) + (truncated ? TimeUnit.SECONDS.toMicros(1) : 0);
    return TimeUnit.NANOSECONDS.toMicros(timeNs) - latestSendTimeUs;
  }

  private static long readTimeUs(FieldMap fields, int tag) throws FieldNotFound {
    Instant time = fields.getUtcTimeStamp(tag).toInstant(ZoneOffset.UTC);
    return TimeUnit.SECONDS.toMicros(time.getEpochSecond())
        + TimeUnit.NANOSECONDS.toMicros(time.getNano());
  }
}
