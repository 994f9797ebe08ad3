package com.rivanne.fix;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.MsgSeqNum;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.SendingTime;
import quickfix.field.TestReqID;
import quickfix.field.TransactTime;

/**
 * Converts an initiator's timestamps to intervals of the event loop's time, so that no clocks need
 * to agree. The offset is the loop's time minus the initiator's. A message's arrival bounds it from
 * above, and the TestRequest that a Heartbeat answers bounds it from below. Contradictory bounds
 * prove a step of the clock, after which a timestamp may be from either side of that step. Owned by
 * the event loop.
 */
final class InitiatorClock {
  private static final int TIMESTAMP_LENGTH_WITHOUT_FRACTION = "YYYYMMDD-HH:MM:SS".length();
  // The clocks may drift by 100 microseconds in a second.
  static final long US_PER_DRIFT_US = 10_000;
  // Assumed for the shortest transit until a round trip is measured, and for an unobserved step.
  private static final long MAX_UNMEASURED_ERROR_US = TimeUnit.SECONDS.toMicros(120);
  // A creation time this close to SendingTime is taken to be from the same side of any step.
  private static final long MAX_SEND_DELAY_US = TimeUnit.MILLISECONDS.toMicros(10);
  // Above the time for which a new order usually waits in an engine.
  private static final long MAX_TRUSTED_AGE_US = TimeUnit.SECONDS.toMicros(1);
  private static final long PROBE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final Consumer<String> testRequestSender;
  private ClockHistory history;
  // The bounds of the offset since the last step.
  private @Nullable Measurement minOffset;
  private Measurement maxOffset = new Measurement(Long.MAX_VALUE / 2, 0);
  // The offsets before the last step, and the time at which that was detected.
  private @Nullable TimeInterval formerOffsets;
  private long stepTimeUs;
  // Of the message with the highest MsgSeqNum that is not a resend.
  private long lastSendTimeUs = Long.MIN_VALUE;
  private int lastSequence;
  // Null after a step.
  private @Nullable LogonExchange logonExchange;
  // The upper bound from the last round trip, and the time at which that began.
  private @Nullable Measurement verifiedMaxOffset;
  private long probeCount;
  private OptionalLong probedAtNs = OptionalLong.empty();

  /**
   * The times of a request.
   *
   * @param creationTime by the initiator's clock, when it was created or, if earlier, first sent
   * @param sendTime its SendingTime
   * @param arrivalTimeNs by the loop's clock
   */
  record RequestTimes(TimeInterval creationTime, TimeInterval sendTime, long arrivalTimeNs) {}

  private record Measurement(long offsetUs, long timeUs) {
    TimeInterval applyDrift(long nowUs) {
      return new TimeInterval(offsetUs, offsetUs)
          .addMargin(Math.abs(nowUs - timeUs) / US_PER_DRIFT_US);
    }
  }

  /** {@code history} is by the loop's clock, and {@code testRequestSender} takes a TestReqID. */
  InitiatorClock(ClockHistory history, Consumer<String> testRequestSender) {
    this.history = history;
    this.testRequestSender = testRequestSender;
  }

  /** Notes a Logon that arrived at {@code arrivalTimeNs}, and is answered at {@code nowNs}. */
  void addLogon(Message logon, long arrivalTimeNs, long nowNs) throws FieldNotFound {
    addMessage(logon, arrivalTimeNs);
    logonExchange =
        new LogonExchange(
            readTime(logon.getHeader(), SendingTime.FIELD),
            TimeUnit.NANOSECONDS.toMicros(arrivalTimeNs),
            TimeUnit.NANOSECONDS.toMicros(nowNs));
  }

  /** Notes that {@code message} has arrived by {@code nowNs}. */
  void addMessage(Message message, long nowNs) throws FieldNotFound {
    TimeInterval sendTime = readTime(message.getHeader(), SendingTime.FIELD);
    long nowUs = TimeUnit.NANOSECONDS.toMicros(nowNs);
    var measured = new Measurement(nowUs - sendTime.minUs(), nowUs);
    TimeInterval offset = getOffset(nowUs);
    // A request beyond a gap is processed after resends and Heartbeats that were sent later.
    int sequence = message.getHeader().getInt(MsgSeqNum.FIELD);
    boolean inSendOrder =
        sequence > lastSequence && !Fields.getFlag(message.getHeader(), PossDupFlag.FIELD);
    if ((inSendOrder && sendTime.maxUs() < lastSendTimeUs)
        || (minOffset != null && measured.offsetUs() < offset.minUs())) {
      recordStep(measured);
    } else if (measured.offsetUs() <= offset.maxUs()) {
      maxOffset = measured;
    }
    if (inSendOrder) {
      lastSequence = sequence;
      lastSendTimeUs = sendTime.minUs();
    }
    if (logonExchange != null) {
      logonExchange.addMessage(sendTime);
    }
  }

  /** As {@link #addMessage}, for a request with a TransactTime. */
  RequestTimes addRequest(Message request, long nowNs) throws FieldNotFound {
    addMessage(request, nowNs);
    return new RequestTimes(
        readCreationTime(request), readTime(request.getHeader(), SendingTime.FIELD), nowNs);
  }

  /** Returns the TransactTime of {@code request}, or its OrigSendingTime if that is earlier. */
  static TimeInterval readCreationTime(Message request) throws FieldNotFound {
    TimeInterval time = readTime(request, TransactTime.FIELD);
    if (request.getHeader().isSetField(OrigSendingTime.FIELD)) {
      TimeInterval firstSendTime = readTime(request.getHeader(), OrigSendingTime.FIELD);
      time = time.mergeWith(firstSendTime).limitMax(Math.min(time.maxUs(), firstSendTime.maxUs()));
    }
    return time;
  }

  /** As {@link #addMessage}, for the answer to a TestRequest of {@code startNs} or later. */
  void addRoundTrip(Message heartbeat, long startNs, long nowNs) throws FieldNotFound {
    addMessage(heartbeat, nowNs);
    TimeInterval sendTime = readTime(heartbeat.getHeader(), SendingTime.FIELD);
    long startUs = TimeUnit.NANOSECONDS.toMicros(startNs);
    long nowUs = TimeUnit.NANOSECONDS.toMicros(nowNs);
    var measured = new Measurement(startUs - sendTime.maxUs(), startUs);
    long minUs = measured.applyDrift(nowUs).minUs();
    if (minUs > getOffset(nowUs).maxUs()) {
      recordStep(new Measurement(nowUs - sendTime.minUs(), nowUs));
    }
    if (minOffset == null || minUs > getOffset(nowUs).minUs()) {
      minOffset = measured;
    }
    if (!isVerifiedSince(startNs)) {
      verifiedMaxOffset = new Measurement(nowUs - sendTime.minUs(), startUs);
    }
  }

  /**
   * Returns the bounds of the loop's time at which a request was created. The lower one exceeds the
   * upper one if the request's timestamp lies far in the future.
   */
  TimeInterval computeCreationTime(RequestTimes times, long nowNs) {
    return convertCreationTime(times, Long.MIN_VALUE, nowNs);
  }

  /**
   * As {@link #computeCreationTime}, for a request that trades if it counts as new. An old
   * timestamp may precede a step of the initiator's or the venue's clocks that nothing has shown.
   */
  TimeInterval computeOrderCreationTime(RequestTimes times, long nowNs) {
    TimeInterval time = computeCreationTime(times, nowNs);
    return times.sendTime().minUs() - times.creationTime().maxUs() > MAX_TRUSTED_AGE_US
        ? new TimeInterval(time.minUs() - MAX_UNMEASURED_ERROR_US, time.maxUs())
        : time;
  }

  /**
   * As {@link #computeCreationTime}, but narrowed by the {@link LogonExchange}. A lower offset of
   * an earlier connection limits that, because the difference may be this connection's delay.
   */
  TimeInterval estimateCancelCreationTime(RequestTimes times, long nowNs) {
    if (logonExchange == null) {
      return computeCreationTime(times, nowNs);
    }
    long nowUs = TimeUnit.NANOSECONDS.toMicros(nowNs);
    long minOffsetUs =
        Math.min(
            logonExchange.estimateMinOffsetUs(times.creationTime(), getOffset(nowUs).maxUs()),
            // One stall of the network can have delayed the later connections too.
            history.findOffsetUsBefore(nowUs - MAX_UNMEASURED_ERROR_US));
    return convertCreationTime(times, minOffsetUs, nowNs);
  }

  private TimeInterval convertCreationTime(
      RequestTimes times, long assumedMinOffsetUs, long nowNs) {
    long nowUs = TimeUnit.NANOSECONDS.toMicros(nowNs);
    long arrivalTimeUs = TimeUnit.NANOSECONDS.toMicros(times.arrivalTimeNs());
    TimeInterval age =
        new TimeInterval(
            times.sendTime().minUs() - times.creationTime().maxUs(),
            times.sendTime().maxUs() - times.creationTime().minUs());
    TimeInterval timestamp =
        times.creationTime().addMargin(Math.max(0, age.maxUs()) / US_PER_DRIFT_US);
    // An undetected step back may have invalidated any upper bound from before the request.
    long maxOffsetUs = arrivalTimeUs - times.sendTime().minUs();
    if (verifiedMaxOffset != null && isVerifiedSince(times.arrivalTimeNs())) {
      maxOffsetUs = Math.min(maxOffsetUs, verifiedMaxOffset.applyDrift(nowUs).maxUs());
    }
    long minOffsetUs =
        Math.min(Math.max(getOffset(nowUs).minUs(), assumedMinOffsetUs), maxOffsetUs);
    if (age.maxUs() < -MAX_SEND_DELAY_US) {
      // The timestamp follows SendingTime, so the clock may have stepped back before the Logon.
      minOffsetUs -= MAX_UNMEASURED_ERROR_US;
    }
    boolean mayPrecedeStep = Math.max(-age.minUs(), age.maxUs()) > MAX_SEND_DELAY_US;
    if (mayPrecedeStep) {
      minOffsetUs = history.findMinOffsetUs(timestamp.minUs(), minOffsetUs);
    }
    TimeInterval time = timestamp.addInterval(new TimeInterval(minOffsetUs, maxOffsetUs));
    if (formerOffsets != null && mayPrecedeStep) {
      TimeInterval formerTime = timestamp.addInterval(formerOffsets);
      if (formerTime.minUs() <= stepTimeUs) {
        time = time.mergeWith(formerTime.limitMax(stepTimeUs));
      }
    }
    return time.limitMax(arrivalTimeUs);
  }

  /**
   * Returns whether a TestRequest from {@code sinceNs} on has been answered, and otherwise sends
   * one unless one is pending.
   */
  boolean verifyOffset(long sinceNs, long nowNs) {
    if (isVerifiedSince(sinceNs)) {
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
      addMessage(heartbeat, nowNs);
      return false;
    }
    addRoundTrip(heartbeat, probedAtNs.getAsLong(), nowNs);
    probedAtNs = OptionalLong.empty();
    return true;
  }

  /** Returns whether a round trip has bounded the offset since the last step. */
  boolean hasRoundTrip() {
    return minOffset != null;
  }

  /** Returns the history by the wall clock, with the current offset. */
  ClockHistory captureHistory(long nowNs, long wallTimeUs, boolean connectionClosed) {
    long nowUs = TimeUnit.NANOSECONDS.toMicros(nowNs);
    var current =
        new ClockHistory.Period(
            maxOffset.offsetUs() + wallTimeUs - nowUs,
            connectionClosed ? wallTimeUs : ClockHistory.OPEN_END_US);
    return history.convertClock(nowUs, wallTimeUs).addPeriod(current);
  }

  private boolean isVerifiedSince(long sinceNs) {
    return verifiedMaxOffset != null
        && verifiedMaxOffset.timeUs() >= TimeUnit.NANOSECONDS.toMicros(sinceNs);
  }

  private void recordStep(Measurement newMaxOffset) {
    stepTimeUs = newMaxOffset.timeUs();
    TimeInterval offset = getOffset(stepTimeUs);
    formerOffsets = formerOffsets == null ? offset : formerOffsets.mergeWith(offset);
    history = history.addPeriod(new ClockHistory.Period(maxOffset.offsetUs(), stepTimeUs));
    maxOffset = newMaxOffset;
    minOffset = null;
    verifiedMaxOffset = null;
    logonExchange = null;
  }

  private TimeInterval getOffset(long nowUs) {
    long maxUs = maxOffset.applyDrift(nowUs).maxUs();
    return new TimeInterval(
        minOffset == null ? maxUs - MAX_UNMEASURED_ERROR_US : minOffset.applyDrift(nowUs).minUs(),
        maxUs);
  }

  private static String formatProbeId(long number) {
    return "clock-" + number;
  }

  /** Returns the times that are truncated to the timestamp in {@code tag}. */
  static TimeInterval readTime(FieldMap fields, int tag) throws FieldNotFound {
    Instant time = fields.getUtcTimeStamp(tag).toInstant(ZoneOffset.UTC);
    long timeUs =
        TimeUnit.SECONDS.toMicros(time.getEpochSecond())
            + TimeUnit.NANOSECONDS.toMicros(time.getNano());
    boolean hasFraction = fields.getString(tag).length() > TIMESTAMP_LENGTH_WITHOUT_FRACTION;
    TimeUnit resolution = hasFraction ? TimeUnit.MILLISECONDS : TimeUnit.SECONDS;
    return new TimeInterval(timeUs, timeUs + resolution.toMicros(1));
  }
}
