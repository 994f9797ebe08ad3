package com.rivanne.deployment.planning;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Spreads replicas and preferred leaders evenly over matching nodes and their event loops. */
public final class ShardPlacement {
  public static final int REPLICA_COUNT = 3;

  private ShardPlacement() {}

  /** Returns each shard's node IDs, from 0 to {@code nodeCount - 1}, the preferred leader first. */
  public static List<List<Integer>> assignReplicas(int shardCount, int nodeCount, int loopCount) {
    Map<Integer, List<Integer>> replicasByShard = new TreeMap<>();
    // Consecutive triples start at every node in turn, unless 3 divides the node count. The same
    // triples then recur, and each recurrence moves the leader on by one.
    boolean triplesRecur = nodeCount % REPLICA_COUNT == 0;
    int assignedCount = 0;
    int[] leaderCounts = new int[nodeCount];
    // Going by shard number instead would give each of 6 nodes only even or only odd shards, which
    // leaves half of its loops without any.
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      for (int shard = loopIndex; shard < shardCount; shard += loopCount) {
        int leaderIndex = triplesRecur ? assignedCount / nodeCount : 0;
        List<Integer> replicas = new ArrayList<>();
        while (replicas.size() < REPLICA_COUNT) {
          replicas.add(assignedCount++ % nodeCount);
        }
        Collections.rotate(replicas, -leaderIndex);
        // The first follower wins a failover, so alternating splits a failed node's leaderships.
        if (leaderCounts[replicas.getFirst()]++ % 2 == 1) {
          Collections.swap(replicas, 1, 2);
        }
        replicasByShard.put(shard, replicas);
      }
    }
    return List.copyOf(replicasByShard.values());
  }
}
