package com.rivanne.fix.venue;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The sessions whose Logon with MsgSeqNum 1 this process has not accepted, or may have missed. An
 * engine with a daily schedule resets its numbers only once, and then tries again with the
 * following ones. Thread-safe.
 */
public final class LostResets {
  private static final int MAX_SESSION_COUNT = 4096;
  // Twice the interval at which a connection saves its session.
  private static final long LOCKOUT_TIMEOUT_US = TimeUnit.SECONDS.toMicros(10);

  private record SessionKey(String token, String name) {}

  private record Refusal(String stateVersion, long wallTimeUs) {}

  // The SendingTime of each session's latest such Logon, oldest first.
  private final SequencedMap<SessionKey, Long> resetTimesMs = new LinkedHashMap<>();
  // The first Logon that was too low for each session's latest stored state, oldest first.
  private final SequencedMap<SessionKey, Refusal> firstRefusals = new LinkedHashMap<>();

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

  /**
   * Notes a Logon whose MsgSeqNum is too low. Returns whether such Logons have been refused for the
   * lockout timeout, in which no connection has saved another {@code stateVersion}.
   */
  public synchronized boolean checkLockout(
      String token, String name, String stateVersion, long wallTimeUs) {
    SessionKey key = new SessionKey(token, name);
    Refusal first = firstRefusals.get(key);
    if (first != null
        && first.stateVersion().equals(stateVersion)
        && first.wallTimeUs() <= wallTimeUs) {
      return wallTimeUs - first.wallTimeUs() >= LOCKOUT_TIMEOUT_US;
    }
    firstRefusals.putLast(key, new Refusal(stateVersion, wallTimeUs));
    if (firstRefusals.size() > MAX_SESSION_COUNT) {
      firstRefusals.pollFirstEntry();
    }
    return false;
  }

  public synchronized void removeSession(String token, String name) {
    resetTimesMs.remove(new SessionKey(token, name));
  }
}
