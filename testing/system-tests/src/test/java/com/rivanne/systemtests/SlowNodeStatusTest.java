package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.InstrumentFile;
import com.rivanne.configuration.Listener;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowNodeStatusTest {
  private static final int SYNC_DELAY_MS = 200;

  @TempDir Path directory;

  @Test
  void shouldNameASlowNodeInTheStatusAndItsMetrics() throws Exception {
    Deployment deployment =
        new ClusterPlan(3, 3, 1, 10, InstrumentFile.createDefaultInstruments(3))
            .createDeployment(Machine.detectResources());
    NodeConfig node = deployment.getNode("matching-2");
    try (var cluster = new TemporaryCluster(directory, deployment, TemporaryCluster.Links.PROXIED);
        HttpClient http = HttpClient.newHttpClient()) {
      Commands commands = new Commands(cluster.getDirectory().root());
      cluster.startUntilReady();
      Address metrics = deployment.getAddresses(node).listeners().get(Listener.METRICS).listen();
      HttpRequest scrape =
          HttpRequest.newBuilder(URI.create("http://" + metrics + "/metrics")).build();

      cluster.setSyncDelay(node, SYNC_DELAY_MS);

      Polling.waitForValue(
          "the status names the node",
          () -> commands.runInProcess("status").assertSuccess().stdout(),
          text -> text.contains("Slow: matching-2 "));
      Polling.waitForValue(
          "the metric is set",
          () -> http.sendAsync(scrape, HttpResponse.BodyHandlers.ofString()).join().body(),
          text -> text.contains("\nrivanne_node_slow 1"));

      cluster.setSyncDelay(node, 0);

      JsonNode status =
          Polling.waitForValue(
              "the node has recovered",
              () -> commands.runInProcess("status --format json").assertSuccess().parseJson(),
              json -> json.at("/nodes/1/slow").asText().equals("false"));
      // A cluster with one gateway has no zones.
      assertThat(status.get("tolerates_zone_loss").isNull()).isTrue();
    }
  }
}
