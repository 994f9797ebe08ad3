package com.rivanne.cli.config;

import org.jspecify.annotations.Nullable;

/**
 * The ports of one node.
 *
 * @param clientPort null unless the node is a gateway
 * @param incarnation how often the node has been replaced
 */
public record NodeAddresses(Port nodePort, @Nullable Port clientPort, int incarnation) {
  /** Describes a node that has never been replaced. */
  public NodeAddresses(Port nodePort, @Nullable Port clientPort) {
    this(nodePort, clientPort, 0);
  }

  /** The address that peers dial, and the one that the node binds, which differ behind a proxy. */
  public record Port(Address advertised, Address listen) {}

  /** Returns whether the node runs on this machine. */
  public boolean isLocal() {
    return nodePort.listen().isLocal() || nodePort.advertised().isLocal();
  }
}
