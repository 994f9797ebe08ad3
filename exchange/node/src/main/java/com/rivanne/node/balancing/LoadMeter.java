package com.rivanne.node.balancing;

import com.rivanne.replication.ReplicaLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Estimates each shard's share of a node's load from the growth of its log. That growth has the
 * same skew in light traffic as in a burst, which CPU time does not have.
 *
 * <p>Shares are averaged over seconds, because queues make short windows erratic. The average
 * starts again when one shard stays far above its share for several windows, as it does on news.
 */
final class LoadMeter {
  private static final int MIN_WINDOW_COUNT = 3;
  private static final int MAX_WINDOW_COUNT = 25;
  private static final int MAX_WINDOW_SECONDS = 4;
  // The rise of one shard's share that counts as a surge.
  private static final double MIN_SURGE = 0.08;
  // A shard also costs time for each log entry, however small. This is that cost as a fraction of
  // the mean share.
  private static final double FIXED_COST_FACTOR = 0.25;
  private static final double WEIGHT_SCALE = 1e6;

  private final long minWindowBytes;
  private final Map<Integer, Double> meanShares = new TreeMap<>();
  // The shares in the latest consecutive windows that had a surge.
  private final List<Map<Integer, Double>> surgeWindows = new ArrayList<>();
  private Map<Integer, Long> windowStartBytes = Map.of();
  private long windowStartNs;
  private int windowCount;

  LoadMeter(long minBytesPerSecond) {
    minWindowBytes = minBytesPerSecond * MAX_WINDOW_SECONDS;
  }

  /** Forgets all samples. */
  void reset(List<ReplicaLoad> replicas, long nowNs) {
    windowCount = 0;
    surgeWindows.clear();
    startWindow(replicas, nowNs);
  }

  /** Ends the current window if it holds enough bytes, which bounds the noise at any rate. */
  void addSample(List<ReplicaLoad> replicas, long nowNs) {
    long totalBytes = replicas.stream().mapToLong(this::countWindowBytes).sum();
    if (totalBytes >= minWindowBytes) {
      Map<Integer, Double> shares = new TreeMap<>();
      replicas.forEach(
          replica ->
              shares.put(
                  replica.groupId(), (double) countWindowBytes(replica) / (double) totalBytes));
      addWindow(shares);
      startWindow(replicas, nowNs);
    } else if (nowNs - windowStartNs > TimeUnit.SECONDS.toNanos(MAX_WINDOW_SECONDS)) {
      reset(replicas, nowNs);
    }
  }

  /** Returns nothing while the node is too idle to measure. */
  List<ShardLoad> getLoads(List<ReplicaLoad> replicas) {
    if (windowCount < MIN_WINDOW_COUNT) {
      return List.of();
    }
    List<ShardLoad> loads = new ArrayList<>();
    for (ReplicaLoad replica : replicas) {
      double cost = getMeanShare(replica.groupId()) + FIXED_COST_FACTOR / replicas.size();
      loads.add(
          new ShardLoad(
              replica.groupId(),
              replica.loopIndex(),
              replica.leading(),
              Math.round(WEIGHT_SCALE * cost)));
    }
    return loads;
  }

  private void addWindow(Map<Integer, Double> shares) {
    surgeWindows.add(shares);
    if (shares.keySet().stream().noneMatch(this::isSurging)) {
      surgeWindows.clear();
    }
    if (surgeWindows.size() < MIN_WINDOW_COUNT) {
      addToMean(shares);
    } else {
      windowCount = 0;
      surgeWindows.forEach(this::addToMean);
      surgeWindows.clear();
    }
  }

  private boolean isSurging(int shard) {
    return surgeWindows.stream()
        .allMatch(shares -> shares.getOrDefault(shard, 0.0) > getMeanShare(shard) + MIN_SURGE);
  }

  /** An arithmetic mean that turns into an exponential moving average. */
  private void addToMean(Map<Integer, Double> shares) {
    windowCount = Math.min(windowCount + 1, MAX_WINDOW_COUNT);
    shares.forEach(
        (shard, share) ->
            meanShares.put(
                shard, getMeanShare(shard) + (share - getMeanShare(shard)) / windowCount));
  }

  private double getMeanShare(int shard) {
    return meanShares.getOrDefault(shard, 0.0);
  }

  private long countWindowBytes(ReplicaLoad replica) {
    long startBytes = windowStartBytes.getOrDefault(replica.groupId(), replica.appendedBytes());
    return Math.max(0, replica.appendedBytes() - startBytes);
  }

  private void startWindow(List<ReplicaLoad> replicas, long nowNs) {
    windowStartNs = nowNs;
    windowStartBytes =
        replicas.stream()
            .collect(Collectors.toMap(ReplicaLoad::groupId, ReplicaLoad::appendedBytes));
  }
}
