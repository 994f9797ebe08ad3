package com.rivanne.web.monitoring;

import com.rivanne.replicationapi.DurationHistogram;
import com.rivanne.web.server.WebResponse;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.DoubleStream;

/** Collects the samples of one scrape, under the prefix {@code rivanne_}. */
final class MetricSet {
  private static final String PREFIX = "rivanne_";
  private static final double MICROSECONDS_PER_SECOND = 1e6;
  private static final double[] BOUNDS_SECONDS =
      DoubleStream.concat(
              Arrays.stream(DurationHistogram.getBoundsUs())
                  .mapToDouble(bound -> bound / MICROSECONDS_PER_SECOND),
              DoubleStream.of(Double.POSITIVE_INFINITY))
          .toArray();

  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final Map<String, HistogramSnapshot.Builder> histograms = new HashMap<>();

  void addGauge(String name, String help, Labels labels, double value) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder().labels(labels).value(value).build());
  }

  void addGauge(String name, String help, Labels labels, long value) {
    addGauge(name, help, labels, (double) value);
  }

  void addFlag(String name, String help, Labels labels, boolean value) {
    addGauge(name, help, labels, value ? 1 : 0);
  }

  /** The exposition appends {@code _total} to {@code name}. */
  void addCounter(String name, String help, Labels labels, double value) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterSnapshot.CounterDataPointSnapshot.builder().labels(labels).value(value).build());
  }

  void addCounter(String name, String help, Labels labels, long value) {
    addCounter(name, help, labels, (double) value);
  }

  void addHistogram(String name, String help, Labels labels, DurationHistogram durations) {
    histograms
        .computeIfAbsent(name, _ -> HistogramSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(
                    ClassicHistogramBuckets.of(BOUNDS_SECONDS, durations.getCounts()))
                .sum(durations.getSumUs() / MICROSECONDS_PER_SECOND)
                .build());
  }

  /** Returns these samples and {@code otherMetrics} in the Prometheus text format. */
  WebResponse toResponse(MetricSnapshots otherMetrics) {
    MetricSnapshots.Builder all = MetricSnapshots.builder();
    otherMetrics.forEach(all::metricSnapshot);
    histograms.values().forEach(histogram -> all.metricSnapshot(histogram.build()));
    gauges.values().forEach(gauge -> all.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> all.metricSnapshot(counter.build()));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, all.build());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return WebResponse.ofContent(PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }
}
