package com.rivanne.fix.session;

import com.rivanne.fix.message.Fields;
import com.rivanne.transport.EventLoop;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import quickfix.Message;
import quickfix.field.TestReqID;

/**
 * Knows for each inbound MsgSeqNum the earliest trading day on which the initiator can have sent
 * it. A message may be in transit for any time, so its arrival proves nothing. A day counts only
 * for a connection that was accepted on it, and behind the Heartbeat that answers a TestRequest of
 * it. Loop-owned.
 */
public final class RequestDays {
  private static final long PROBE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final FixEngine engine;
  private final NavigableMap<Integer, Integer> daysByFirstSequence = new TreeMap<>();
  private int probedDay;
  private long probedAtNs;

  /** {@code connectionDay} had opened before the initiator sent {@code logonSequence}. */
  public RequestDays(
      EventLoop loop, FixEngine engine, SessionState state, int logonSequence, int connectionDay) {
    this.loop = loop;
    this.engine = engine;
    daysByFirstSequence.put(0, state.resolveInboundDay(connectionDay));
    advanceDay(logonSequence, connectionDay);
  }

  /** Sends a TestRequest for {@code openDay}, unless that day is confirmed or one is pending. */
  public void probeDay(int openDay) {
    if (openDay > getLatestDay()
        && (openDay > probedDay || loop.getTimeNs() - probedAtNs >= PROBE_TIMEOUT_NS)) {
      probedDay = openDay;
      probedAtNs = loop.getTimeNs();
      engine.sendTestRequest(formatProbeId());
    }
  }

  /** Lets the next {@link #probeDay} repeat a TestRequest that a gap fill may have replaced. */
  public void expireProbe() {
    probedAtNs -= PROBE_TIMEOUT_NS;
  }

  /** Returns whether {@code heartbeat} confirms a day, which counts from {@code nextSequence}. */
  public boolean applyHeartbeat(Message heartbeat, int nextSequence) {
    return Fields.getText(heartbeat, TestReqID.FIELD, "").equals(formatProbeId())
        && advanceDay(Math.max(nextSequence, daysByFirstSequence.lastKey()), probedDay);
  }

  public int getDay(int sequence) {
    return daysByFirstSequence.floorEntry(sequence).getValue();
  }

  public int getLatestDay() {
    return daysByFirstSequence.lastEntry().getValue();
  }

  private String formatProbeId() {
    return "day-" + probedDay;
  }

  private boolean advanceDay(int firstSequence, int day) {
    boolean isNewDay = day > getLatestDay();
    if (isNewDay) {
      daysByFirstSequence.put(firstSequence, day);
    }
    return isNewDay;
  }
}
