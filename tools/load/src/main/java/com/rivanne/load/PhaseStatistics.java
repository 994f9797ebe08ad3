package com.rivanne.load;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.rivanne.load.traffic.PhasePlan;
import java.util.Arrays;

/** One event loop's measurements of the requests that were scheduled in one phase. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class PhaseStatistics {
  final LatencyHistogram[] ackLatencyByShard;
  // The subset of those that arrived in a session that has lost a connection.
  final LatencyHistogram reconnectedAckLatency = new LatencyHistogram();
  // The subset of those for the hot instrument.
  final LatencyHistogram hotAckLatency = new LatencyHistogram();
  final LatencyHistogram refusalLatency = new LatencyHistogram();
  final LatencyHistogram settleLatency = new LatencyHistogram();
  // Results that arrived during the phase, whichever phase scheduled their requests.
  long arrivedResultCount;
  long fillCount;
  long rejectedCount;
  long refusedCount;
  long hotRefusedCount;
  long unknownCount;
  long maxLagEpochs;

  /** For {@link ControlCodec}, which then sets every field. */
  PhaseStatistics() {
    this(0);
  }

  PhaseStatistics(int shardCount) {
    ackLatencyByShard = new LatencyHistogram[shardCount];
    Arrays.setAll(ackLatencyByShard, _ -> new LatencyHistogram());
  }

  void mergeFrom(PhaseStatistics other) {
    for (int shard = 0; shard < ackLatencyByShard.length; shard++) {
      ackLatencyByShard[shard].mergeFrom(other.ackLatencyByShard[shard]);
    }
    reconnectedAckLatency.mergeFrom(other.reconnectedAckLatency);
    hotAckLatency.mergeFrom(other.hotAckLatency);
    refusalLatency.mergeFrom(other.refusalLatency);
    settleLatency.mergeFrom(other.settleLatency);
    arrivedResultCount += other.arrivedResultCount;
    fillCount += other.fillCount;
    rejectedCount += other.rejectedCount;
    refusedCount += other.refusedCount;
    hotRefusedCount += other.hotRefusedCount;
    unknownCount += other.unknownCount;
    maxLagEpochs = Math.max(maxLagEpochs, other.maxLagEpochs);
  }

  PhaseReport createReport(PhasePlan plan, int hotShard) {
    LatencyHistogram ackLatency = new LatencyHistogram();
    for (LatencyHistogram shardLatency : ackLatencyByShard) {
      ackLatency.mergeFrom(shardLatency);
    }
if (com.rivanne.codec.Trace.ON && plan.getPhase().name().equals("burst")) for (var l : ackLatencyByShard) System.err.println("SHARD "+l.getCount()+" "+l.getPercentileMs(50)+" "+l.getPercentileMs(99));
double[] shardP99sMs =
        Arrays.stream(ackLatencyByShard)
            .mapToDouble(latency -> latency.getPercentileMs(99))
            .sorted()
            .toArray();
    LatencyHistogram uninterruptedAckLatency = ackLatency.subtractSubset(reconnectedAckLatency);
    double durationS = plan.getPhase().durationS();
    return new PhaseReport(
        plan.getPhase().name(),
        roundRatio(durationS, 1),
        Math.round(plan.getRate()),
        Math.round(roundRatio((double) arrivedResultCount, durationS)),
        ackLatency.getCount(),
        roundRatio((double) fillCount, (double) ackLatency.getCount()),
        rejectedCount,
        refusedCount,
        unknownCount,
        ackLatency.getPercentileMs(50),
        ackLatency.getPercentileMs(99),
        ackLatency.getPercentileMs(99.9),
        ackLatency.getPercentileMs(100),
        shardP99sMs[shardP99sMs.length - 1],
        shardP99sMs[shardP99sMs.length / 2],
        reconnectedAckLatency.getCount(),
        reconnectedAckLatency.getPercentileMs(50),
        reconnectedAckLatency.getPercentileMs(99),
        uninterruptedAckLatency.getPercentileMs(50),
        uninterruptedAckLatency.getPercentileMs(99),
        refusalLatency.getPercentileMs(99),
        hotAckLatency.getCount(),
        hotRefusedCount,
        hotAckLatency.getPercentileMs(99),
        ackLatencyByShard[hotShard].subtractSubset(hotAckLatency).getPercentileMs(99),
        settleLatency.getPercentileMs(99),
        maxLagEpochs);
  }

  /** Rounds to four decimals; returns 0 if {@code divisor} is 0. */
  private static double roundRatio(double dividend, double divisor) {
    return divisor == 0 ? 0 : Math.round(dividend / divisor * 1e4) / 1e4;
  }
}
