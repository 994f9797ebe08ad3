package com.rivanne.cli.config;

import org.jspecify.annotations.Nullable;

/**
 * The ports of one node.
 *
 * @param clientPort null unless the node is a gateway
 */
public record NodeAddresses(Port nodePort, @Nullable Port clientPort) {
  /** The address that peers dial, and the one that the node binds, which differ behind a proxy. */
  public record Port(Address advertised, Address listen) {}

  /** Returns whether the node runs on this machine. */
  public boolean isLocal() {
    return nodePort.listen().isLocal() || nodePort.advertised().isLocal();
  }
}
