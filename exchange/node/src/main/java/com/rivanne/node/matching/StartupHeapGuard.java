package com.rivanne.node.matching;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.codec.ByteReader;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.SnapshotHeap;
import com.rivanne.transport.Host;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Ends the start of a matching node whose heap cannot hold its shards. Thread-safe. */
public final class StartupHeapGuard {
  public static final String ADVICE =
      "start it with a larger -Xmx in RIVANNE_JAVA_OPTIONS, or in RIVANNE_NODE_JAVA_OPTIONS for 'rivanne up'";

  // Full caches may take 9/16 of the heap.
  private static final int CACHE_SIXTEENTHS = 9;
  private static final long MAX_COLLECTOR_BYTES = 2L << 30;

  private final Host host;
  private final Set<Integer> unrestoredShards;
  private long neededBytes;

  /** {@code shards} are those of which the node has a replica at its start. */
  public StartupHeapGuard(Host host, Collection<Integer> shards, MatchingConfig config) {
    this.host = host;
    unrestoredShards = new HashSet<>(shards);
    neededBytes = shards.size() * config.history().estimateCacheBytes();
  }

  /** Returns the least maximum heap for the empty shards of {@code node}, or 0 for another role. */
  public static int getMinHeapMib(ClusterConfig cluster, NodeConfig node) {
    int shardCount = node.role() == Role.MATCHING ? cluster.getGroupIds(node.id()).size() : 0;
    long cacheBytes = shardCount * MatchingConfig.DEFAULT.history().estimateCacheBytes();
    return Math.toIntExact((cacheBytes * 16 / CACHE_SIXTEENTHS) >> 20);
  }

  /**
   * Counts the first restore of {@code shard} before it allocates its state.
   *
   * @param snapshot what the shard's history has left of its snapshot, if it has one
   * @throws IllegalStateException if the caches and the restored states exceed the heap
   */
  synchronized void reserveHeap(int shard, ShardHistory history, @Nullable ByteReader snapshot) {
    if (!unrestoredShards.remove(shard) || snapshot == null) {
      return;
    }
    neededBytes +=
        history.estimateHeapUsage().filterBytes() + SnapshotHeap.estimateRestoredBytes(snapshot);
    // The collector needs an eighth of the heap.
    long neededHeapBytes = neededBytes + Math.min(neededBytes / 7, MAX_COLLECTOR_BYTES);
    long maxHeapBytes = host.getMaxHeapBytes();
    if (neededHeapBytes > maxHeapBytes) {
      throw new IllegalStateException(
          "the maximum heap of %d MiB is too small for this node's snapshots, which need at least %d MiB (unread shards: %d); %s"
              .formatted(
                  maxHeapBytes >> 20,
                  Math.ceilDiv(neededHeapBytes, 1 << 20),
                  unrestoredShards.size(),
                  ADVICE));
    }
  }
}
