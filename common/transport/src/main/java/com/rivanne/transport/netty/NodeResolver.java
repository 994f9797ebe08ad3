package com.rivanne.transport.netty;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/** Maps node IDs to certificate names and addresses. Thread-safe. */
public interface NodeResolver {
  /** Returns the names of all nodes, indexed by node ID. */
  List<String> getNodeNames();

  /**
   * Returns how often a node has been replaced. Two processes connect only if they agree on the
   * incarnations of both. Must not block, and must never fall.
   */
  default int getIncarnation(int nodeId) {
    return 0;
  }

  /**
   * Returns the current address of a node port. Called for every connection attempt, outside the
   * event loops, so it may block and a node may move.
   */
  InetSocketAddress findAddress(int nodeId) throws IOException;
}
