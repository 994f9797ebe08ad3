package com.rivanne.fix;

/** The connection of a {@link FixSession} to its initiator. Owned by the session's event loop. */
public interface FixLink {
  void sendMessage(String message);

  /** Returns whether the output buffer has room. {@link FixSession#onWritable} follows a false. */
  boolean isWritable();

  /** Returns the initiator's network address, for the event log. */
  default String describeAddress() {
    return "";
  }

  /**
   * Returns the time since the initiator last sent or read bytes, also while reading is disabled,
   * or Long.MAX_VALUE if that is not known. Call only while the output buffer is full.
   */
  default long getPeerIdleTimeNs() {
    return Long.MAX_VALUE;
  }

  void setReadingEnabled(boolean enabled);

  /** Sends what is queued, if the socket accepts it, and closes. */
  void close();
}
