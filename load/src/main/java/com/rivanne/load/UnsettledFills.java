package com.rivanne.load;

import com.rivanne.load.traffic.TrackedRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/** The aggressive fills of one connection that await settlement. Owned by its event loop. */
final class UnsettledFills {
  // Each list holds pairs of an aggressor's phase index and scheduled time.
  private final NavigableMap<Long, LongArrayList> fillsByEpoch = new TreeMap<>();
  private final Deque<LongArrayList> spareLists = new ArrayDeque<>();
  private long cachedEpoch;
  private LongArrayList cachedFills = new LongArrayList();

  void addFill(long epoch, TrackedRequest aggressor) {
    if (epoch != cachedEpoch) {
      cachedEpoch = epoch;
      cachedFills = fillsByEpoch.computeIfAbsent(epoch, _ -> takeEmptyList());
    }
    cachedFills.addLong(aggressor.getPhaseIndex());
    cachedFills.addLong(aggressor.getScheduledNs());
  }

  /** Records the settlement latency of every fill through {@code settledEpoch}. */
  void settleFills(long settledEpoch, long nowNs, Measurements measurements) {
    while (!fillsByEpoch.isEmpty() && fillsByEpoch.firstKey() <= settledEpoch) {
      LongArrayList fills = fillsByEpoch.pollFirstEntry().getValue();
      for (int index = 0; index < fills.size(); index += 2) {
        PhaseStatistics phase = measurements.getPhase((int) fills.getLong(index));
        phase.settleLatency.recordLatency(nowNs - fills.getLong(index + 1));
      }
      fills.clear();
      spareLists.push(fills);
    }
    cachedEpoch = 0;
  }

  private LongArrayList takeEmptyList() {
    return spareLists.isEmpty() ? new LongArrayList() : spareLists.pop();
  }
}
