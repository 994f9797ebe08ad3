package com.rivanne.fix.venue;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The sessions whose Logon with MsgSeqNum 1 this process has not accepted. An engine with a daily
 * schedule resets its numbers only once, and then tries again with the following ones. Thread-safe.
 */
public final class LostResets {
  private static final int MAX_SESSION_COUNT = 4096;

  private record SessionKey(String token, String name) {}

  // Oldest first.
  private final SequencedSet<SessionKey> sessions = new LinkedHashSet<>();

  public synchronized void addSession(String token, String name) {
    sessions.addLast(new SessionKey(token, name));
    if (sessions.size() > MAX_SESSION_COUNT) {
      sessions.removeFirst();
    }
  }

  public synchronized boolean containsSession(String token, String name) {
    return sessions.contains(new SessionKey(token, name));
  }

  public synchronized void removeSession(String token, String name) {
    sessions.remove(new SessionKey(token, name));
  }
}
