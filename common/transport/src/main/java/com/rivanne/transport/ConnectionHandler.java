package com.rivanne.transport;

import com.rivanne.codec.ByteReader;

/** Receives the events of a connection on its event loop. */
public interface ConnectionHandler {
  default void onOpen(Connection connection) {}

  /**
   * Handles one frame, whose bytes are valid only during the call. Throwing {@code
   * MalformedDataException} closes the connection; any other exception stops the host.
   */
  void onFrame(Connection connection, ByteReader frame);

  /** Called exactly once, whichever side closed, and also when the connection never opened. */
  default void onClose(Connection connection, String reason) {}
}
