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

  void setReadingEnabled(boolean enabled);

  /** Sends what is queued, if the socket accepts it, and closes. */
  void close();
}
