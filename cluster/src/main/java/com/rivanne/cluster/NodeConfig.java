package com.rivanne.cluster;

/**
 * The identity of a node. Its address is the transport's concern and can change.
 *
 * @param id index in {@link ClusterConfig#nodes()}
 */
public record NodeConfig(int id, String name, Role role, int eventLoopCount) {
  /** Returns the event loop that owns this node's replica of {@code groupId}. */
  public int getLoopIndex(int groupId) {
    return groupId == ClusterConfig.LEDGER_GROUP_ID ? 0 : groupId % eventLoopCount;
  }
}
