package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

abstract class MonitoringCases {
  private static final List<String> NODE_OF_EACH_ROLE =
      List.of("matching-1", "ledger-1", SplitCluster.REMOTE_GATEWAY);

  private final SplitCluster cluster;

  MonitoringCases(SplitCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void shouldCountRequestsAndFills() throws Exception {
    ApiClient api = cluster.connectFirm(20);
    Supplier<Double> readRequestCount =
        () -> sumSamples(SplitCluster.REMOTE_GATEWAY, "rivanne_gateway_requests_total");
    double earlierRequestCount = readRequestCount.get();
    Map<String, Double> earlierSampleCounts =
        Stream.of(
                "rivanne_gateway_ack_latency_seconds_count",
                formatHopCountName("gateway_queue"),
                formatHopCountName("shard_round_trip"))
            .collect(
                Collectors.toMap(
                    name -> name, name -> sumSamples(SplitCluster.REMOTE_GATEWAY, name)));

    api.sendPost("/v1/orders", HttpApiCases.formatOrder("s", "RV0020", "sell", "1", 1))
        .assertStatus(200);
    api.sendPost("/v1/orders", HttpApiCases.formatOrder("b", "RV0020", "buy", "1", 1))
        .assertStatus(200);

    Polling.waitForValue(
        "two more requests are counted",
        readRequestCount,
        count -> count == earlierRequestCount + 2);
    earlierSampleCounts.forEach(
        (name, earlierCount) ->
            assertThat(sumSamples(SplitCluster.REMOTE_GATEWAY, name))
                .as(name)
                .isEqualTo(earlierCount + 2));
    assertThat(sumSamples("matching-1", formatHopCountName("log_sync"))).isPositive();
    assertThat(sumSamples("matching-1", "rivanne_loop_busy_seconds_total")).isPositive();
    int fillCount = cluster.commands.readFills().size();
    Polling.waitForValue(
        "every fill is counted",
        () -> sumSamples("matching-1", "rivanne_shard_fills_total"),
        count -> count == fillCount);
  }

  @Test
  void shouldCountRejections() throws Exception {
    Supplier<Double> readCount =
        () ->
            sumSamples(
                SplitCluster.REMOTE_GATEWAY,
                "rivanne_gateway_rejections_total{reason=\"price_off_tick\"}");
    double earlierCount = readCount.get();

    cluster
        .connectFirm(21)
        .sendPost("/v1/orders", HttpApiCases.formatOrder("off", "RV0020", "buy", "1.0001", 1))
        .assertStatus(422);

    Polling.waitForValue("the rejection is counted", readCount, count -> count == earlierCount + 1);
  }

  @Test
  void shouldReportLagOfAtLeastTheOpenEpoch() throws InterruptedException {
    Polling.waitForValue(
        "both shards report a lag",
        () -> sumSamples("matching-1", "rivanne_shard_settlement_lag_epochs"),
        lag -> lag >= 2);
  }

  @Test
  void shouldReportEveryRoleAsHealthy() {
    for (String node : NODE_OF_EACH_ROLE) {
      assertThat(cluster.readMonitoringPage(node, "/health/live").statusCode()).isEqualTo(200);
      assertThat(cluster.readMonitoringPage(node, "/health/ready").statusCode()).isEqualTo(200);
    }
  }

  @Test
  void shouldExportExactlyTheDocumentedMetrics() throws IOException {
    Set<String> exportedNames =
        findMetricNames(
            NODE_OF_EACH_ROLE.stream()
                .map(node -> cluster.readMonitoringPage(node, "/metrics").body())
                .collect(Collectors.joining()));

    assertThat(findMetricNames(Files.readString(Path.of("../../docs/operators/monitoring.md"))))
        .isEqualTo(exportedNames);
    assertThat(findMetricNames(Files.readString(Path.of("../../monitoring/alerts.yml"))))
        .isNotEmpty()
        .isSubsetOf(exportedNames);
  }

  private static String formatHopCountName(String hop) {
    return "rivanne_hop_latency_seconds_count{hop=\"" + hop + "\"}";
  }

  private double sumSamples(String nodeName, String metricName) {
    return cluster
        .readMonitoringPage(nodeName, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(metricName))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static Set<String> findMetricNames(String text) {
    return Pattern.compile("rivanne_[a-z_]+")
        .matcher(text)
        .results()
        .map(match -> match.group().replaceFirst("_(bucket|count|sum)$", ""))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
