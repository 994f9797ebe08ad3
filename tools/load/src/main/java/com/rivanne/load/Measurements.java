package com.rivanne.load;

import com.rivanne.load.traffic.TrafficPlan;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/** The latencies and counts of one event loop, which owns them. */
final class Measurements {
  private static final int ACK_BUFFER_SIZE = 1024;
  // The rows of a phase in the latency table. One for each shard's acknowledgements follows.
  private static final int SETTLE_ROW = 0;
  private static final int RECONNECTED_ROW = 1;
  private static final int REFUSAL_ROW = 2;
  // These acknowledgements join their shard's only when they are collected.
  private static final int HOT_INSTRUMENT_ROW = 3;
  private static final int FIRST_SHARD_ROW = 4;

  private final TrafficPlan plan;
  private final LongConsumer settlementListener;
  private final PhaseStatistics[] phases;
  private final int rowsPerPhase;
  private final int hotInstrumentId;
  private final LatencyTable latencies;
  private final LatencyTable intervalLatencies = new LatencyTable(1);
  private long intervalLagEpochs;
  private final Set<Reason> intervalRetryReasons = EnumSet.noneOf(Reason.class);
  private long settledEpoch;

  // Acknowledgements enter the table in bulk, where their cache misses overlap.
  private final int[] ackRows = new int[ACK_BUFFER_SIZE];
  private final int[] ackBuckets = new int[ACK_BUFFER_SIZE];
  private int bufferedAckCount;
  // The phase that the clock is in, which is ahead of the generator's under overload.
  private int clockPhaseIndex;
  private int endPhaseIndex;
  private long clockPhaseEndNs;

  Measurements(TrafficPlan plan, LongConsumer settlementListener) {
    this.settlementListener = settlementListener;
    this.plan = plan;
    hotInstrumentId = plan.getHotInstrumentId();
    phases = new PhaseStatistics[plan.getPhases().size()];
    Arrays.setAll(phases, _ -> new PhaseStatistics(plan.getReferenceData().getShardCount()));
    rowsPerPhase = FIRST_SHARD_ROW + plan.getReferenceData().getShardCount();
    latencies = new LatencyTable(rowsPerPhase * phases.length);
  }

  /** Returns the statistics of each phase, with all latencies so far. */
  List<PhaseStatistics> collectPhases() {
    flushAckLatencies();
    for (int phaseIndex = 0; phaseIndex < phases.length; phaseIndex++) {
      PhaseStatistics phase = phases[phaseIndex];
      int firstRow = phaseIndex * rowsPerPhase;
      latencies.moveRow(firstRow + SETTLE_ROW, phase.settleLatency);
      latencies.moveRow(firstRow + RECONNECTED_ROW, phase.reconnectedAckLatency);
      latencies.moveRow(firstRow + REFUSAL_ROW, phase.refusalLatency);
      LatencyHistogram hotLatency = new LatencyHistogram();
      latencies.moveRow(firstRow + HOT_INSTRUMENT_ROW, hotLatency);
      phase.hotAckLatency.mergeFrom(hotLatency);
      phase.ackLatencyByShard[plan.getHotShard()].mergeFrom(hotLatency);
      for (int shard = 0; shard < phase.ackLatencyByShard.length; shard++) {
        latencies.moveRow(firstRow + FIRST_SHARD_ROW + shard, phase.ackLatencyByShard[shard]);
      }
    }
    return List.of(phases);
  }

  int getClockPhaseIndex() {
    return Math.min(clockPhaseIndex, phases.length - 1);
  }

  void startPhases(int startIndex, int endIndex, long startNs) {
    clockPhaseIndex = startIndex;
    endPhaseIndex = endIndex;
    clockPhaseEndNs = startNs + getClockPhaseDurationNs();
  }

  void advanceClock(long nowNs) {
    while (clockPhaseIndex < endPhaseIndex && nowNs - clockPhaseEndNs >= 0) {
      clockPhaseIndex++;
      clockPhaseEndNs += getClockPhaseDurationNs();
    }
  }

  void recordAckLatency(int phaseIndex, int shard, int instrumentId, long latencyNs) {
    int row = instrumentId == hotInstrumentId ? HOT_INSTRUMENT_ROW : FIRST_SHARD_ROW + shard;
    ackRows[bufferedAckCount] = phaseIndex * rowsPerPhase + row;
    ackBuckets[bufferedAckCount] = LatencyTable.getBucket(latencyNs);
    if (++bufferedAckCount == ACK_BUFFER_SIZE) {
      flushAckLatencies();
    }
  }

  void recordReconnectedAckLatency(int phaseIndex, long latencyNs) {
    latencies.addCount(
        phaseIndex * rowsPerPhase + RECONNECTED_ROW, LatencyTable.getBucket(latencyNs));
  }

  void recordSettleLatency(int phaseIndex, long latencyNs) {
    latencies.addCount(phaseIndex * rowsPerPhase + SETTLE_ROW, LatencyTable.getBucket(latencyNs));
  }

  void recordRejection(int phaseIndex) {
    phases[phaseIndex].rejectedCount++;
  }

  void recordArrivals(int resultCount, long nowNs) {
    advanceClock(nowNs);
    if (clockPhaseIndex < endPhaseIndex) {
      phases[clockPhaseIndex].arrivedResultCount += resultCount;
    }
  }

  /** Counts a request's first refused attempt, or its first unknown one. */
  void recordFailedAttempt(int phaseIndex, int instrumentId, Reason reason, long latencyNs) {
    intervalRetryReasons.add(reason);
    if (reason.getStatus() == ResultStatus.UNKNOWN) {
      phases[phaseIndex].unknownCount++;
    } else {
      phases[phaseIndex].refusedCount++;
      phases[phaseIndex].hotRefusedCount += instrumentId == hotInstrumentId ? 1 : 0;
      latencies.addCount(
          phaseIndex * rowsPerPhase + REFUSAL_ROW, LatencyTable.getBucket(latencyNs));
    }
  }

  void recordFill(int aggressorPhaseIndex) {
    phases[aggressorPhaseIndex].fillCount++;
  }

  /** Takes the highest of all connections, because a gateway rarely tells the idle ones. */
  void recordSettledEpoch(long epoch) {
    if (epoch > settledEpoch) {
      settledEpoch = epoch;
      settlementListener.accept(epoch);
    }
  }

  void recordOpenEpoch(long epoch) {
    long lagEpochs = epoch - settledEpoch;
    PhaseStatistics phase = phases[getClockPhaseIndex()];
    phase.maxLagEpochs = Math.max(phase.maxLagEpochs, lagEpochs);
    intervalLagEpochs = Math.max(intervalLagEpochs, lagEpochs);
  }

  /** Returns the measurements since the previous call. */
  Interval takeInterval() {
    flushAckLatencies();
    LatencyHistogram intervalAckLatency = new LatencyHistogram();
    intervalLatencies.moveRow(0, intervalAckLatency);
    long retriedCount =
        Arrays.stream(phases).mapToLong(phase -> phase.refusedCount + phase.unknownCount).sum();
    Interval interval =
        new Interval(
            intervalAckLatency, intervalLagEpochs, retriedCount, Set.copyOf(intervalRetryReasons));
    intervalRetryReasons.clear();
    intervalLagEpochs = 0;
    return interval;
  }

  private void flushAckLatencies() {
    for (int index = 0; index < bufferedAckCount; index++) {
      latencies.addCount(ackRows[index], ackBuckets[index]);
      intervalLatencies.addCount(0, ackBuckets[index]);
    }
    bufferedAckCount = 0;
  }

  private long getClockPhaseDurationNs() {
    return plan.getPhases().get(getClockPhaseIndex()).getPhase().getDurationNs();
  }

  /** {@code retriedCount} is cumulative. */
  record Interval(
      LatencyHistogram ackLatency, long lagEpochs, long retriedCount, Set<Reason> retryReasons) {}
}
