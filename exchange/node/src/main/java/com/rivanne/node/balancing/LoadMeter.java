package com.rivanne.node.balancing;

import com.rivanne.node.balancing.ShareEstimate.Window;
import com.rivanne.replication.host.ReplicaLoad;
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
 * <p>When a shard surges, the others keep the proportions of their long averages.
 */
final class LoadMeter {
  private static final int MAX_WINDOW_SECONDS = 4;
  // The node's rate is averaged this many times faster than the shares.
  private static final int RATE_WEIGHT_FACTOR = 10;
  // A shard also costs time for each log entry, however small. This is that cost as a fraction of
  // the mean share.
  private static final double FIXED_COST_FACTOR = 0.25;
  // Keeps the proportions of the other shards while new averages claim all bytes.
  private static final double MIN_OLD_SHARE = 0.01;
  private static final double WEIGHT_SCALE = 1e6;

  private final long minWindowBytes;
  private final Map<Integer, ShareEstimate> estimates = new TreeMap<>();
  private Map<Integer, Long> windowStartBytes = Map.of();
  private long windowStartNs;
  private long windowCount;
  private double meanBytesPerNs;

  LoadMeter(long minBytesPerSecond) {
    minWindowBytes = minBytesPerSecond * MAX_WINDOW_SECONDS;
  }

  /** Forgets all samples. */
  void reset(List<ReplicaLoad> replicas, long nowNs) {
    windowCount = 0;
    meanBytesPerNs = 0;
    estimates.clear();
    startWindow(replicas, nowNs);
  }

  /** Ends the current window if it holds enough bytes, which bounds the noise at any rate. */
  void addSample(List<ReplicaLoad> replicas, long nowNs) {
    long totalBytes = replicas.stream().mapToLong(this::countWindowBytes).sum();
    long durationNs = Math.max(1, nowNs - windowStartNs);
    if (totalBytes >= minWindowBytes) {
      double usualBytes = Math.max((double) totalBytes, meanBytesPerNs * (double) durationNs);
      addWindow(replicas, new Window(totalBytes, usualBytes, durationNs));
      startWindow(replicas, nowNs);
    } else if (durationNs > TimeUnit.SECONDS.toNanos(MAX_WINDOW_SECONDS)) {
      reset(replicas, nowNs);
    }
  }

  /** Returns nothing while the node is too idle to measure. */
  List<ShardLoad> getLoads(List<ReplicaLoad> replicas) {
    if (windowCount < ShareEstimate.MIN_WINDOW_COUNT) {
      return List.of();
    }
    List<ShardLoad> loads = new ArrayList<>();
    for (ReplicaLoad replica : replicas) {
      double cost = getEstimate(replica).getMeanShare() + FIXED_COST_FACTOR / replicas.size();
      loads.add(
          new ShardLoad(
              replica.groupId(),
              replica.loopIndex(),
              replica.leading(),
              Math.round(WEIGHT_SCALE * cost)));
    }
    return loads;
  }

  /** Returns whether a shard's average has only just started, as after a surge. */
  boolean isAverageNew() {
    return windowCount >= ShareEstimate.MIN_WINDOW_COUNT
        && estimates.values().stream().anyMatch(ShareEstimate::isNew);
  }

  private void addWindow(List<ReplicaLoad> replicas, Window window) {
    windowCount++;
    double rateWeight = RATE_WEIGHT_FACTOR * Window.computeWeight(window.durationNs());
    meanBytesPerNs +=
        rateWeight * ((double) window.totalBytes() / (double) window.durationNs() - meanBytesPerNs);
    estimates.keySet().retainAll(windowStartBytes.keySet());
    double newShareSum = 0;
    List<ShareEstimate> oldEstimates = new ArrayList<>();
    for (ReplicaLoad replica : replicas) {
      ShareEstimate estimate = getEstimate(replica);
      estimate.addWindow(countWindowBytes(replica), window);
      if (estimate.isNew()) {
        newShareSum += estimate.getMeanShare();
      } else {
        oldEstimates.add(estimate);
      }
    }
    double oldShareSum = oldEstimates.stream().mapToDouble(ShareEstimate::getMeanShare).sum();
    if (oldShareSum > 0) {
      double factor = Math.max(MIN_OLD_SHARE, 1 - newShareSum) / oldShareSum;
      oldEstimates.forEach(estimate -> estimate.scaleMeanShare(factor));
    }
  }

  private ShareEstimate getEstimate(ReplicaLoad replica) {
    return estimates.computeIfAbsent(replica.groupId(), _ -> new ShareEstimate());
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
