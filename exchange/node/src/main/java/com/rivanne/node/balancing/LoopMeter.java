package com.rivanne.node.balancing;

import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** Averages the {@link LoopLoad} of each event loop of a node. Owned by loop 0. */
final class LoopMeter {
  private static final long AVERAGING_NS = TimeUnit.SECONDS.toNanos(1);

  private record Reading(long timeNs, long busyNs) {}

  private final List<EventLoop> loops;
  // Each loop writes its own element.
  private final AtomicReferenceArray<Reading> latestReadings;
  private final List<Reading> previousReadings;
  private final List<LoopLoad> loads;

  LoopMeter(List<EventLoop> loops) {
    this.loops = loops;
    previousReadings =
        new ArrayList<>(
            Collections.nCopies(loops.size(), new Reading(loops.getFirst().getTimeNs(), 0)));
    latestReadings = new AtomicReferenceArray<>(previousReadings.toArray(Reading[]::new));
    loads = new ArrayList<>(Collections.nCopies(loops.size(), new LoopLoad(0, 0)));
  }

  /** Adds the readings that the previous call requested, which {@code node} has caused. */
  void addSample(NodeLoad node) {
    IntStream.range(0, loops.size()).forEach(loopIndex -> addSample(node, loopIndex));
  }

  private void addSample(NodeLoad node, int loopIndex) {
    Reading reading = latestReadings.get(loopIndex);
    Reading previous = previousReadings.set(loopIndex, reading);
    double elapsedNs = (double) (reading.timeNs() - previous.timeNs());
    if (node.shards().isEmpty()) {
      loads.set(loopIndex, new LoopLoad(0, 0));
    } else if (elapsedNs > 0) {
      double busyShare = Math.min(1, (double) (reading.busyNs() - previous.busyNs()) / elapsedNs);
      var sample = new LoopLoad(busyShare, (double) node.sumShardWeights(loopIndex));
      loads.set(
          loopIndex, loads.get(loopIndex).addSample(sample, Math.min(1, elapsedNs / AVERAGING_NS)));
    }
    EventLoop loop = loops.get(loopIndex);
    loop.execute(
        () ->
            latestReadings.set(
                loopIndex, new Reading(loop.getTimeNs(), loop.getStatistics().busyNs())));
  }

  List<LoopLoad> getLoads() {
    return List.copyOf(loads);
  }
}
