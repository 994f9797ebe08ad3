package com.rivanne.fix.venue;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The sessions whose Logon with MsgSeqNum 1 this process has not accepted. An engine with a daily
 * schedule resets its numbers only once, and then tries again with the following ones. Thread-safe.
 */
public final class LostResets {
  private static final int MAX_SESSION_COUNT = 4096;

  private record SessionKey(String token, String name) {}

  // The SendingTime of each session's latest such Logon, oldest first.
  private final SequencedMap<SessionKey, Long> resetTimesMs = new LinkedHashMap<>();

  public synchronized void addSession(String token, String name, long sendingTimeMs) {
    resetTimesMs.putLast(new SessionKey(token, name), sendingTimeMs);
    if (resetTimesMs.size() > MAX_SESSION_COUNT) {
      resetTimesMs.pollFirstEntry();
    }
  }

  /** A reset is obsolete once any gateway has accepted a later Logon, at {@code logonTimeMs}. */
  public synchronized boolean hasResetAfter(String token, String name, long logonTimeMs) {
    return resetTimesMs.getOrDefault(new SessionKey(token, name), Long.MIN_VALUE) > logonTimeMs;
  }

  public synchronized void removeSession(String token, String name) {
    resetTimesMs.remove(new SessionKey(token, name));
  }
}
