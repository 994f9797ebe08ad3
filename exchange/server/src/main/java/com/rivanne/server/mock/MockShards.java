package com.rivanne.server.mock;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.transport.Host;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Replaces the matching nodes of one process. Each shard seals the same fills in every epoch. */
public final class MockShards {
  private final ClusterConfig config;
  private final List<RepeatedDelta> deltas;
  private final LedgerProgress progress;

  /** {@code fillsPerEpoch} is the sum over all shards, and must give each of them some. */
  public MockShards(
      ClusterConfig config, int fillsPerEpoch, FillSkew skew, LedgerProgress progress) {
    this.config = config;
    this.progress = progress;
    // Every process must draw the same fills.
    var random = new SplittableRandom(config.clusterId().hashCode());
    deltas = RepeatedDelta.generateDeltas(config, fillsPerEpoch, skew, random);
  }

  /** Answers the ledger on {@code host} as the replicas of {@code node} would. */
  public void startNode(Host host, NodeConfig node) {
    List<Integer> shards = config.getGroupIds(node.id());
    for (int loopIndex = 0; loopIndex < node.eventLoopCount(); loopIndex++) {
      Map<Integer, RepeatedDelta> deltasByShard = new TreeMap<>();
      for (int index = loopIndex; index < shards.size(); index += node.eventLoopCount()) {
        deltasByShard.put(shards.get(index), deltas.get(shards.get(index)));
      }
      host.listen(
          loopIndex, ServiceId.SETTLEMENT, _ -> new MockSealer(config, deltasByShard, progress));
    }
  }
}
