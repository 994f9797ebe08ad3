package com.rivanne.load;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Latencies in whole microseconds. A percentile is at most 1% too high. Not thread-safe. */
final class LatencyHistogram {
  static final long MAX_LATENCY_US = TimeUnit.HOURS.toMicros(1);

  private final Histogram histogram = new Histogram(MAX_LATENCY_US, 2);

  @JsonCreator
  static LatencyHistogram fromBytes(byte[] bytes) {
    LatencyHistogram latency = new LatencyHistogram();
    latency.histogram.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), 0));
    return latency;
  }

  @JsonValue
  byte[] toBytes() {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }

  void recordLatencies(long latencyUs, long count) {
    histogram.recordValueWithCount(latencyUs, count);
  }

  void mergeFrom(LatencyHistogram other) {
    histogram.add(other.histogram);
  }

  /** Returns the latencies that are not in {@code subset}. */
  LatencyHistogram subtractSubset(LatencyHistogram subset) {
    LatencyHistogram rest = new LatencyHistogram();
    rest.mergeFrom(this);
    rest.histogram.subtract(subset.histogram);
    return rest;
  }

  long getCount() {
    return histogram.getTotalCount();
  }

  double getPercentileMs(double percentile) {
    return histogram.getValueAtPercentile(percentile) / 1e3;
  }
}
