package com.rivanne.node.sealing;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.transport.Host;

/** Seals the epochs of the shards on one event loop, and exports their deltas to the ledger. */
public final class Sealer {
  public Sealer(Host host, int loopIndex, ClusterConfig config, NodeConfig node) {}

  public void addShard(SealableShard shard) {}

  public void removeShard(SealableShard shard) {}

  /** Reports that {@code shard} has applied a seal or that its leadership has changed. */
  public void onShardChange(SealableShard shard) {}
}
