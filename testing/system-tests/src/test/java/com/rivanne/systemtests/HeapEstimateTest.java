package com.rivanne.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.Listener;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Compares each matching node's estimate of its heap with what a full collection leaves. */
class HeapEstimateTest extends UpFixture {
  private static final double MAX_ERROR = 0.2;
  private static final int MAX_SAMPLE_COUNT = 5;
  private static final Pattern ESTIMATE = Pattern.compile("\nrivanne_heap_estimated_bytes (\\S+)");
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("\nTotal +\\d+ +(\\d+)");

  @Test
  void shouldExplainTheLiveHeapAfterEachKindOfWorkload() throws Exception {
    commands.runInProcess("up --shards 2 --gateways 1 --firms 40000").assertSuccess();
    assertEstimates("the start");

    runWorkload("id_schemes = { sequential = 1, random = 1 }");
    runWorkload("id_schemes = { prefixed = 1, timestamp = 1, text = 1 }");
    runWorkload(
        "retries = { in_flight_share = 0.1, any_age_share = 0.1, storm_period_s = 1, storm_size = 5000 }");
    runWorkload(
        """
        id_schemes = { prefixed = 1 }
        microbursts = { period_ms = 400, duration_ms = 12, factor = 300 }""");
    for (int day = 1; day <= 3; day++) {
      commands.runInProcess("day close", day).assertSuccess();
      runWorkload("id_schemes = { prefixed = 1, sequential = 1 }");
    }
    commands.runInProcess("day archive 3", directory.resolve("archives")).assertSuccess();
    assertEstimates("an archiving");
  }

  private void runWorkload(String flow) throws IOException, InterruptedException {
    Path workload =
        Files.writeString(
            directory.resolve("workload.toml"),
            """
            rate = 10_000
            resting_orders = 10_000
            [flow]
            firm_skew = 0
            %s
            [[phases]]
            name = "burst"
            duration_s = 2
            """
                .formatted(flow));
    commands.runInProcess("load --connections 2 --threads 1", workload).assertSuccess();
    assertEstimates(flow);
  }

  private void assertEstimates(String workload) throws IOException, InterruptedException {
    for (JsonNode node : commands.runInProcess("status --format json").parseJson().get("nodes")) {
      String name = node.get("name").asText();
      if (name.startsWith("matching-")) {
        // A collection can coincide with a snapshot, for which the budget has a reserve.
        double error = Double.MAX_VALUE;
        for (int count = 0; count < MAX_SAMPLE_COUNT && Math.abs(error) > MAX_ERROR; count++) {
          error = readEstimatedBytes(name) / measureLiveBytes(node.get("pid").asText()) - 1;
        }
        assertThat(error).as("%s after %s", name, workload).isBetween(-MAX_ERROR, MAX_ERROR);
      }
    }
  }

  private double readEstimatedBytes(String nodeName) throws IOException, InterruptedException {
    Deployment deployment =
        ClusterFileReader.readDeployment(new ClusterDirectory(commands.clusterDirectory()));
    var listeners = deployment.getAddresses(deployment.getNode(nodeName)).listeners();
    URI uri = URI.create("http://" + listeners.get(Listener.METRICS).advertised() + "/metrics");
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request = HttpRequest.newBuilder(uri).build();
      return findNumber(ESTIMATE, http.send(request, HttpResponse.BodyHandlers.ofString()).body());
    }
  }

  private static double measureLiveBytes(String pid) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process =
        new ProcessBuilder(jcmd, pid, "GC.class_histogram").redirectErrorStream(true).start();
    return findNumber(HISTOGRAM_TOTAL, new String(process.getInputStream().readAllBytes(), UTF_8));
  }

  private static double findNumber(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    assertThat(matcher.find()).as("%s in %s", pattern, text).isTrue();
    return Double.parseDouble(matcher.group(1));
  }
}
