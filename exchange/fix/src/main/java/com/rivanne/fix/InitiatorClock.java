package com.rivanne.fix;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.OrigSendingTime;
import quickfix.field.SendingTime;
import quickfix.field.TransactTime;

/**
 * Converts an initiator's timestamps to the event loop's time, so that no clocks need to agree. The
 * offset is that of the message with the shortest transit, and so a request that was delayed does
 * not seem newer. Owned by the event loop.
 */
final class InitiatorClock {
  private static final int TIMESTAMP_LENGTH_WITHOUT_FRACTION = "YYYYMMDD-HH:MM:SS".length();
  // The offset may grow by 100 microseconds in a second, because the clocks drift.
  private static final long NS_PER_DRIFT_US = 10_000_000;

  private long offsetUs = Long.MAX_VALUE / 2;
  private long measuredAtNs;

  /** Notes that {@code message} has arrived by {@code nowNs}. */
  void addMessage(Message message, long nowNs) throws FieldNotFound {
    Message.Header header = message.getHeader();
    boolean truncated =
        header.getString(SendingTime.FIELD).length() <= TIMESTAMP_LENGTH_WITHOUT_FRACTION;
    long latestSendTimeUs =
        readTimeUs(header, SendingTime.FIELD) + (truncated ? TimeUnit.SECONDS.toMicros(1) : 0);
    long measuredUs = TimeUnit.NANOSECONDS.toMicros(nowNs) - latestSendTimeUs;
    if (measuredUs <= getOffsetUs(nowNs)) {
      offsetUs = measuredUs;
      measuredAtNs = nowNs;
    }
  }

  /**
   * Returns the loop's time, in microseconds, at which a request that has just arrived was created
   * or, if that is earlier, first sent.
   */
  long computeCreationTimeUs(Message request, long nowNs) throws FieldNotFound {
    addMessage(request, nowNs);
    long timeUs = readTimeUs(request, TransactTime.FIELD);
    if (request.getHeader().isSetField(OrigSendingTime.FIELD)) {
      timeUs = Math.min(timeUs, readTimeUs(request.getHeader(), OrigSendingTime.FIELD));
    }
    return timeUs + getOffsetUs(nowNs);
  }

  private long getOffsetUs(long nowNs) {
    return offsetUs + (nowNs - measuredAtNs) / NS_PER_DRIFT_US;
  }

  private static long readTimeUs(FieldMap fields, int tag) throws FieldNotFound {
    Instant time = fields.getUtcTimeStamp(tag).toInstant(ZoneOffset.UTC);
    return TimeUnit.SECONDS.toMicros(time.getEpochSecond())
        + TimeUnit.NANOSECONDS.toMicros(time.getNano());
  }
}
