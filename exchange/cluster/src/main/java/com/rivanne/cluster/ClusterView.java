package com.rivanne.cluster;

import com.rivanne.replicationapi.TopologyView;

/**
 * The configuration of a running cluster, whose matching nodes, gateways and shard placement can
 * change. Thread-safe, and cheap enough to poll.
 */
@FunctionalInterface
public interface ClusterView extends TopologyView {
  @Override
  ClusterConfig getConfig();
}
