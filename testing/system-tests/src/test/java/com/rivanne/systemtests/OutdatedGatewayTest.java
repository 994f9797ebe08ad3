package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.ClientCredential;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.InstrumentFile;
import com.rivanne.configuration.Listener;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A gateway that has missed an addition may delay or refuse a call, but never denies the name. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OutdatedGatewayTest {
  private static final int FIRM_COUNT = 2;
  private static final int MAX_DELAY_MS = 1_000;

  private TemporaryCluster cluster;
  private Commands commands;
  private ApiClient api;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException, InterruptedException {
    Deployment deployment =
        new ClusterPlan(1, 3, 1, FIRM_COUNT, InstrumentFile.createDefaultInstruments(1))
            .createDeployment(Machine.detectResources());
    cluster = new TemporaryCluster(directory, deployment, TemporaryCluster.Links.PROXIED);
    cluster.startUntilReady();
    commands = new Commands(cluster.getDirectory().root());
    ClientCredential credential = cluster.readClientCredential();
    Address address =
        ClusterFileReader.readDeployment(cluster.getDirectory())
            .getAddresses(cluster.getConfig().getNodes(Role.GATEWAY).getFirst())
            .listeners()
            .get(Listener.HTTP)
            .advertised();
    api = new ApiClient(address, credential.authority(), credential.token());
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void shouldNotDenyAnAddedInstrumentOverHttp() throws InterruptedException {
    assertNotDeniedOverHttp(
        "instrument add WEB --tick-size 1",
        "/v1/orders?firm=1&client_order_id=a&instrument=WEB",
        "/v1/orders/live?firm=1&instrument=WEB",
        "/v1/fills?firm=1&instrument=WEB");
  }

  @Test
  void shouldNotDenyAnAddedFirmOverHttp() throws InterruptedException {
    int firm = FIRM_COUNT + 1;
    assertNotDeniedOverHttp(
        "firm add " + firm,
        "/v1/orders?client_order_id=a&firm=" + firm,
        "/v1/statement?firm=" + firm);
  }

  @Test
  void shouldNotDenyAnAddedInstrumentOnTheCommandLine(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path orders = UpFixture.writeOrderFile(directory, "1,b,new,cli,buy,limit,day,1,1,\n");
    List<Supplier<CommandOutput>> calls = new ArrayList<>();
    calls.add(() -> commands.runInProcess("replay", orders));
    for (String command :
        List.of(
            "order query --firm 1 --client-order-id a",
            "order list --firm 1",
            "book",
            "order submit --firm 1 --client-order-id a --side buy --price 1 --quantity 1",
            "order mass-cancel --firm 2 --client-order-id m")) {
      calls.add(() -> commands.runInProcess(command + " --instrument cli"));
    }

    assertThat(callAfterMissedAddition("instrument add CLI --tick-size 1", calls))
        .allSatisfy(
            output -> {
              assertThat(output.stdout()).doesNotContain("unknown_instrument");
              assertThat(output.exitCode()).as(output.stderr()).isIn(0, 1);
            });
    calls.forEach(call -> call.get().assertSuccess());
  }

  @Test
  void shouldSendNothingOfAFileWithAnUnlistedSymbolOrFirm(@TempDir Path directory)
      throws IOException, InterruptedException {
    String listedSymbol = cluster.getConfig().instruments().getFirst().symbol();
    String firstRow = "1,marker,new,%s,buy,limit,day,1,1,\n".formatted(listedSymbol);
    Path firmOrders =
        UpFixture.writeOrderFile(
            directory, firstRow + "999,row,new,%s,buy,limit,day,1,1,\n".formatted(listedSymbol));
    CommandOutput firmRefusal = commands.runInProcess("replay", firmOrders);
    Path orders =
        UpFixture.writeOrderFile(directory, firstRow + "1,row,new,late,buy,limit,day,1,1,\n");
    CommandOutput symbolRefusal = commands.runInProcess("replay", orders);

    assertThat(firmRefusal.exitCode()).isEqualTo(2);
    assertThat(firmRefusal.stderr()).contains("line 3", "'firm add'");
    assertThat(symbolRefusal.exitCode()).isEqualTo(2);
    assertThat(symbolRefusal.stderr()).contains("line 3", "'instrument add'");
    assertThat(commands.runInProcess("order list --firm 1").stdout()).doesNotContain("marker");
    callAfterMissedAddition("instrument add LATE --tick-size 1", List.of());
    assertThat(commands.runInProcess("replay", orders).stderr()).contains("2 accepted");
  }

  @Test
  void shouldRepeatTheRejectionOfAnUnlistedSymbolAfterItsAddition() throws InterruptedException {
    String command = "order submit --firm 1 --side buy --price 1 --quantity 1 --instrument final";
    assertThat(commands.runInProcess(command + " --client-order-id early").stdout())
        .contains("unknown_instrument");

    callAfterMissedAddition("instrument add FINAL --tick-size 1", List.of());

    assertThat(commands.runInProcess(command + " --client-order-id early").stdout())
        .contains("unknown_instrument");
    commands.runInProcess(command + " --client-order-id late").assertSuccess();
  }

  private void assertNotDeniedOverHttp(String addition, String... paths)
      throws InterruptedException {
    List<Supplier<ApiClient.Reply>> calls = new ArrayList<>();
    for (String path : paths) {
      calls.add(() -> api.sendGet(path));
    }

    assertThat(callAfterMissedAddition(addition, calls))
        .allSatisfy(reply -> assertThat(reply.statusCode()).as("%s", reply.body()).isIn(200, 503));
    calls.forEach(call -> call.get().assertStatus(200));
  }

  /** Starts {@code calls} before the gateway has heard of the command {@code addition}. */
  private <T> List<T> callAfterMissedAddition(String addition, List<Supplier<T>> calls)
      throws InterruptedException {
    waitUntilGatewayAnswers();
    ClusterConfig config = cluster.getConfig();
    cluster
        .getNetwork()
        .blockTraffic(config.getNodes(Role.MATCHING), config.getNodes(Role.GATEWAY));
    List<CompletableFuture<T>> results;
    try {
      commands.runInProcess(addition).assertSuccess();
      results =
          calls.stream()
              .map(call -> CompletableFuture.supplyAsync(call, Thread::startVirtualThread))
              .toList();
      CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
          .completeOnTimeout(null, MAX_DELAY_MS, TimeUnit.MILLISECONDS)
          .join();
    } finally {
      cluster.getNetwork().healPartitions();
    }
    List<T> values = results.stream().map(CompletableFuture::join).toList();
    waitUntilGatewayAnswers();
    return values;
  }

  private void waitUntilGatewayAnswers() throws InterruptedException {
    Polling.waitUntil(
        "the gateway reaches shard 0",
        () -> api.sendGet("/v1/orders?firm=1&client_order_id=a").statusCode() == 200);
  }
}
