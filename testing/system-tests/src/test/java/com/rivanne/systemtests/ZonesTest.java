package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.RivanneClient;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.deployment.planning.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The topology commands on a local cluster with the default three zones. */
class ZonesTest extends UpFixture {
  @Test
  void shouldExchangeAllGatewaysWithoutARestartAndKeepTheZoneRule() throws Exception {
    commands.runAsProcess("up --shards 2").assertSuccess();
    JsonNode before = readStatus();
    assertThat(before.get("tolerates_zone_loss").asBoolean()).isTrue();
    checkRefusals();
    assertThat(readCredentialFile().gateways()).hasSize(2);

    exchangeGatewaysUnderLoad();

    JsonNode after = readStatus();
    assertThat(listValues(after, "pid").subList(0, 8))
        .isEqualTo(listValues(before, "pid").subList(0, 8));
    assertThat(listValues(after, "name").subList(8, 10)).containsExactly("gateway-3", "gateway-4");
    assertThat(listValues(after, "zone").subList(8, 10)).containsExactly("zone-3", "zone-1");
    assertThat(after.get("tolerates_zone_loss").asBoolean()).isTrue();
    checkReplacementInAnotherZone(Long.parseLong(listValues(after, "pid").get(3)));
    commands.assertAuditPasses();
  }

  private void checkRefusals() throws IOException {
    Path file = commands.clusterDirectory().resolve("cluster.toml");
    String text = Files.readString(file);
    assertRefused("remove-node gateway-1", "no gateway would remain without zone 'zone-2'");
    assertRefused("remove-node gateway-1 gateway-2", "no gateway would remain; add one first");
    assertRefused("remove-node ledger-1", "is not a matching node or a gateway");
    assertRefused("add-node ledger-6 --role ledger", "--role must be matching or gateway");
    assertRefused("add-node gateway-3 --role gateway --zone zone-1/r2", "pass --new-zone");
    assertRefused("add-node gateway-3 --role gateway --address 127.0.0.1:9", "--client-address");
    assertRefused(
        "replace ledger-3 --address 127.0.0.1:9 --zone zone-1",
        "the ledger would have no majority without zone 'zone-1'");
    assertRefused(
        "replace matching-3 --address 127.0.0.1:9 --zone zone-2 --rack r2",
        "shards 0-1 would have no majority without zone 'zone-2'");
    assertThat(file).hasContent(text);
  }

  /** The load's clients are given only the two gateways that are removed. */
  private void exchangeGatewaysUnderLoad() throws Exception {
    ClientCredential original = readCredentialFile();
    BackgroundLoad load = new BackgroundLoad(original);
    ClientOptions options =
        ClientOptions.DEFAULT.withRetryRefusals(true).withRequestTimeout(Polling.TIMEOUT);
    try (RivanneClient client = RivanneClient.connect(original, options).join()) {
      load.waitUntilSending();
      commands.runAsProcess("add-node gateway-3 --role gateway").assertSuccess();
      commands.runAsProcess("add-node gateway-4 --role gateway --zone ZONE-1").assertSuccess();
      waitUntilHealthy();
      commands.runInProcess("remove-node gateway-1 gateway-2").assertSuccess();

      assertThat(client.submitRequest(ProbeOrders.createOrder(0)).join().isAccepted()).isTrue();
    } finally {
      load.requestStop();
    }
    load.stopAndVerify();
    assertThat(readCredentialFile().gateways())
        .hasSize(2)
        .doesNotContainAnyElementsOf(original.gateways());
  }

  private void checkReplacementInAnotherZone(long ledgerProcessId) throws Exception {
    ProcessHandle process = ProcessHandle.of(ledgerProcessId).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
    assertThat(readStatus().get("zone_violations").toString())
        .contains(
            "the ledger would have no majority without zone 'zone-2'", "ledger-1 unavailable");

    commands
        .runAsProcess(
            "replace ledger-1 --zone zone-3 --rack r2 --address",
            new PortAllocator().allocatePort().listen())
        .assertSuccess();

    JsonNode status = waitUntilHealthy();
    assertThat(status.at("/nodes/3/zone").asText()).isEqualTo("zone-3");
    assertThat(status.at("/nodes/3/rack").asText()).isEqualTo("r2");
    assertThat(status.get("tolerates_zone_loss").asBoolean()).isTrue();
  }

  private void assertRefused(String command, String message) {
    assertThat(commands.runInProcess(command).assertExitCode(2).stderr()).contains(message);
  }

  private JsonNode waitUntilHealthy() throws InterruptedException {
    return Polling.waitForValue(
        "no problem remains", this::readStatus, status -> status.get("problems").isEmpty());
  }

  private JsonNode readStatus() {
    return commands.runInProcess("status --timeout 60 --format json").assertSuccess().parseJson();
  }

  private ClientCredential readCredentialFile() throws IOException {
    return ClientCredential.load(
        new ClusterDirectory(commands.clusterDirectory()).getOperatorCredentialFile());
  }

  private static List<String> listValues(JsonNode status, String key) {
    return status.get("nodes").findValuesAsText(key);
  }
}
