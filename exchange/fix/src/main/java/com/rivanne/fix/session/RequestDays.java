package com.rivanne.fix.session;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Knows for each inbound MsgSeqNum the earliest trading day on which a gateway can have received
 * it. FIX has no field for the day, without which a shard would execute a resend from an archived
 * one. Loop-owned.
 */
public final class RequestDays {
  private final NavigableMap<Integer, Integer> daysByFirstSequence = new TreeMap<>();

  public RequestDays(SessionState state, int currentDay) {
    daysByFirstSequence.put(0, state.resolveInboundDay(currentDay));
  }

  /**
   * Notes that no message from {@code sequence} on has arrived yet. Returns whether the day is new.
   */
  public boolean advanceDay(int sequence, int currentDay) {
    boolean isNewDay = currentDay > getDay(sequence);
    if (isNewDay) {
      daysByFirstSequence.put(sequence, currentDay);
    }
    return isNewDay;
  }

  public int getDay(int sequence) {
    return daysByFirstSequence.floorEntry(sequence).getValue();
  }
}
