package com.rivanne.transport.netty;

import com.rivanne.transport.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/** Maps node IDs to certificate names and addresses. Thread-safe. */
public interface NodeResolver {
  /** Returns the names of all nodes, indexed by node ID. */
  List<String> getNodeNames();

  /**
   * Returns a number that is unique to the last replacement of a node. Two processes connect only
   * if they agree on the incarnations of both. Must not block, and must never fall.
   */
  default long getIncarnation(int nodeId) {
    return 0;
  }

  /**
   * Returns the ID of the restore that created the cluster, or 0. Two processes connect only if
   * they agree on it. Must not block.
   */
  default long getRestoreId() {
    return 0;
  }

  /** Returns whether {@code service} is exempt from the comparison of restore IDs. */
  default boolean acceptsOtherRestores(Endpoint.Service service) {
    return false;
  }

  /**
   * Returns whether a node's connection to {@code service} shares one socket with its other
   * connections to that node and service ID. Must not block.
   */
  default boolean usesSharedLink(Endpoint.Service service) {
    return false;
  }

  /**
   * Returns the current address of a node port. Called for every connection attempt, outside the
   * event loops, so it may block and a node may move.
   */
  InetSocketAddress findAddress(int nodeId) throws IOException;
}
