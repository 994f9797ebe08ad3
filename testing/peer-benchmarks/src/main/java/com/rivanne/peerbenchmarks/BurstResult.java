package com.rivanne.peerbenchmarks;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/**
 * What one or more senders measured.
 *
 * @param latenciesNs of the acknowledged orders that were scheduled in the burst
 * @param acknowledgementCount acknowledgements that arrived during the burst
 * @param drained whether every scheduled order was acknowledged
 */
record BurstResult(Histogram latenciesNs, long acknowledgementCount, boolean drained) {
  BurstResult addResult(BurstResult other) {
    Histogram sum = latenciesNs.copy();
    sum.add(other.latenciesNs);
    return new BurstResult(
        sum, acknowledgementCount + other.acknowledgementCount, drained && other.drained);
  }

  /** Uses the field names of {@code rivanne load}. */
  String formatFields(int durationS) {
    return String.format(
        Locale.ROOT,
        "achieved_rate=%d ack_p50_ms=%.2f ack_p99_ms=%.2f ack_p999_ms=%.2f verified=%b",
        acknowledgementCount / durationS,
        latenciesNs.getValueAtPercentile(50) / 1e6,
        latenciesNs.getValueAtPercentile(99) / 1e6,
        latenciesNs.getValueAtPercentile(99.9) / 1e6,
        drained);
  }
}
