package com.rivanne.node.balancing;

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
 * <p>Shares are averaged over seconds, because queues make short windows erratic. The average
 * starts again when one shard stays far above its share for several windows, as it does on news.
 */
final class LoadMeter {
  private static final int MIN_WINDOW_COUNT = 3;
  private static final long AVERAGING_NS = TimeUnit.SECONDS.toNanos(5);
  // At low rates, where windows are long, this lengthens the average.
  private static final double MAX_WINDOW_WEIGHT = 0.04;
  private static final int MAX_WINDOW_SECONDS = 4;
  // The rise of one shard's share that counts as a surge.
  private static final double MIN_SURGE = 0.08;
  private static final long MIN_SURGE_NS = TimeUnit.MILLISECONDS.toNanos(600);
  // A surge of this size overloads a shared loop at once, so it need not last as long.
  private static final double STEEP_SURGE = 0.18;
  // A shard also costs time for each log entry, however small. This is that cost as a fraction of
  // the mean share.
  private static final double FIXED_COST_FACTOR = 0.25;
  private static final double WEIGHT_SCALE = 1e6;

  private record Window(Map<Integer, Double> shares, long durationNs) {}

  private final long minWindowBytes;
  private final Map<Integer, Double> meanShares = new TreeMap<>();
  // The latest windows, from the start of a possible surge.
  private final List<Window> surgeWindows = new ArrayList<>();
  private Map<Integer, Long> windowStartBytes = Map.of();
  private long windowStartNs;
  private long windowCount;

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
      addWindow(new Window(shares, nowNs - windowStartNs));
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

  /** Returns whether the average has only just started, as after a surge. */
  boolean isAverageNew() {
    return windowCount >= MIN_WINDOW_COUNT && windowCount <= 2 * MIN_WINDOW_COUNT;
  }

  private void addWindow(Window window) {
    surgeWindows.add(window);
    long surgeNs = surgeWindows.stream().mapToLong(Window::durationNs).sum();
    List<Window> surge =
        findSurge(surgeNs >= MIN_SURGE_NS ? MIN_SURGE : STEEP_SURGE, MIN_WINDOW_COUNT);
    if (surge.isEmpty()) {
      if (findSurge(MIN_SURGE, 1).isEmpty()) {
        surgeWindows.clear();
      }
      addToMean(window);
    } else {
      windowCount = 0;
      surge.forEach(this::addToMean);
      surgeWindows.clear();
    }
  }

  /**
   * Finds a shard that exceeds its mean share by {@code rise} in {@code minCount} surge windows,
   * and on average since the first of them, because a stall leaves windows without its bytes.
   * Returns the windows from that first one on, or none.
   */
  private List<Window> findSurge(double rise, int minCount) {
    for (int shard : surgeWindows.getLast().shares().keySet()) {
      double threshold = getMeanShare(shard) + rise;
      int startIndex = 0;
      int exceedingCount = 0;
      double excessSum = 0;
      for (Window window : surgeWindows) {
        double excess = window.shares().getOrDefault(shard, 0.0) - threshold;
        exceedingCount += excess > 0 ? 1 : 0;
        if (exceedingCount == 0) {
          startIndex++;
        } else {
          excessSum += excess;
        }
      }
      if (exceedingCount >= minCount && excessSum > 0) {
        return surgeWindows.subList(startIndex, surgeWindows.size());
      }
    }
    return List.of();
  }

  /** An arithmetic mean that turns into an exponential moving average. */
  private void addToMean(Window window) {
    windowCount++;
    double movingWeight = Math.min(MAX_WINDOW_WEIGHT, (double) window.durationNs() / AVERAGING_NS);
    double weight = Math.max(1.0 / windowCount, movingWeight);
    window
        .shares()
        .forEach(
            (shard, share) ->
                meanShares.put(shard, weight * share + (1 - weight) * getMeanShare(shard)));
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
