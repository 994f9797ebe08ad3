package com.rivanne.transport;

/** Creates the handler of each inbound connection, on the event loop that will own it. */
@FunctionalInterface
public interface Acceptor {
  /** Returns the handler of {@code connection}, which gets {@code onOpen} next. */
  ConnectionHandler accept(Connection connection);
}
