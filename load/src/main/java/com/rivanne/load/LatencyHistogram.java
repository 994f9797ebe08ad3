package com.rivanne.load;

import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Latencies in whole microseconds. A percentile is at most 1% too high. Not thread-safe. */
final class LatencyHistogram {
  private static final long MAX_LATENCY_US = TimeUnit.HOURS.toMicros(1);

  private final Histogram histogram = new Histogram(MAX_LATENCY_US, 2);

  void recordLatency(long latencyNs) {
    histogram.recordValue(Math.min(latencyNs / 1000, MAX_LATENCY_US));
  }

  void mergeFrom(LatencyHistogram other) {
    histogram.add(other.histogram);
  }

  long getCount() {
    return histogram.getTotalCount();
  }

  double getPercentileMs(double percentile) {
    return histogram.getValueAtPercentile(percentile) / 1e3;
  }
}
