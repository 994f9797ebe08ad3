package com.rivanne.cluster;

import com.rivanne.protocol.GatewayList;
import com.rivanne.replicationapi.TopologyView;

/**
 * The configuration of a running cluster, whose matching nodes, gateways and shard placement can
 * change. Thread-safe, and cheap enough to poll.
 */
@FunctionalInterface
public interface ClusterView extends TopologyView {
  @Override
  ClusterConfig getConfig();

  /**
   * Returns what gateways announce to their clients. Call it only after a change of the revision.
   */
  default GatewayList createGatewayList() {
    return GatewayList.EMPTY;
  }
}
