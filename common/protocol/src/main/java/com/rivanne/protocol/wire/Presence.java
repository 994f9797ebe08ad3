package com.rivanne.protocol.wire;

/**
 * What a cancel-on-disconnect connection that relays for another client knows of that client. It
 * holds until the connection's next one.
 *
 * @param absentMs with {@link State#ABSENT}, how long ago the client disconnected
 */
public record Presence(State state, int absentMs) {
  public static final int MAX_ABSENT_MS = Logon.MAX_GRACE_PERIOD_MS;

  /** The ordinal is the code on the wire. */
  public enum State {
    /** As after a logon: each frame shows that the client is connected. */
    PRESENT,
    /** The frames show nothing, so they stop no grace period that a pause has started. */
    UNVERIFIED,
    /** The connection does not count for the session. */
    ABSENT,
    /** As {@link #ABSENT}, but the relay has sent its client to another gateway. */
    DISMISSED,
    /**
     * The relay has yet to accept its client. The connection delays a cancellation, but neither it
     * nor its close changes a running grace period.
     */
    PROVISIONAL
  }

  public Presence {
    if (absentMs < 0 || absentMs > MAX_ABSENT_MS) {
      throw new IllegalArgumentException(
          "absentMs " + absentMs + " is outside 0.." + MAX_ABSENT_MS);
    }
  }
}
