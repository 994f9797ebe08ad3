package com.rivanne.transport;

/** The target of a connection. */
public sealed interface Endpoint {
  /** A service on one event loop of a node, reached over mutual TLS. */
  record Service(int nodeId, int loopIndex, int serviceId) implements Endpoint {}

  /** The client port of a gateway, which chooses the event loop. */
  record ClientPort(String host, int port) implements Endpoint {}
}
