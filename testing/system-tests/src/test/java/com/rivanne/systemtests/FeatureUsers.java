package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.MassCancel;
import com.rivanne.client.RivanneClient;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Listener;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.NettyEventLoops;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.function.Executable;

/**
 * Uses the features of firms and operators beside a load run, and fails if any of them does. Run by
 * {@code scripts/measure-features}.
 */
final class FeatureUsers implements SessionListener {
  private final ClusterDirectory directory;
  private final Commands commands;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();
  private final LongAdder marketEventCount = new LongAdder();
  private final CompletableFuture<?> failure = new CompletableFuture<>();
  private final long[] tradeSequences = new long[ReferenceData.MAX_INSTRUMENT_COUNT];
  private ClientSession marketSession;

  private FeatureUsers(Path root) {
    directory = new ClusterDirectory(root);
    commands = new Commands(root);
  }

  /** Takes the cluster directory, the process ID of the load, and the script's mode. */
  static void main(String[] arguments) throws Exception {
    var users = new FeatureUsers(Path.of(arguments[0]));
    var loadExit = ProcessHandle.of(Long.parseLong(arguments[1])).orElseThrow().onExit();
    ClientCredential credential =
        ClientCredential.load(users.directory.getOperatorCredentialFile());
    users.startOperator();
    users.startScrapes();
    users.startDropCopy();
    users.startMassCancels(credential);
    if (arguments[2].equals("features")) {
      users.startMarketData(credential);
    }

    CompletableFuture.anyOf(loadExit, users.failure).join();
    System.out.println(users.counts);
    assertThat(users.counts.values()).allMatch(count -> count.sum() > 0);
  }

  @Override
  public void onLogon(LogonAccepted logon) {
    marketSession.subscribeMarketData(logon.referenceData().getInstruments());
  }

  @Override
  public void onMarketEvent(MarketEvent event) {
    marketEventCount.increment();
    if (event.getKind() == MarketEvent.Kind.TRADE) {
      MarketDataBenchmark.checkSequence(tradeSequences, event);
    }
  }

  /** The limits are checked for every order, but are too high to refuse any. */
  private void startOperator() {
    runCommand(
        "firm limit all --max-order-quantity 10000 --max-order-value 5000000 --max-order-rate 1000000");
    runCommand("firm limit 1-100 --max-order-quantity 20000 --max-order-value 9000000");
    startToggling("halts", "instrument halt RV0002", "instrument resume RV0002");
    startToggling("revocations", "credential rotated --firms 1", "revoke rotated");
  }

  private void startToggling(String name, String command, String inverseCommand) {
    startRepeating(
        name,
        Duration.ofSeconds(13),
        () -> {
          runCommand(command);
          Thread.sleep(Duration.ofSeconds(2));
          runCommand(inverseCommand);
        });
  }

  private void startScrapes() throws IOException {
    HttpClient http = HttpClient.newHttpClient();
    for (NodeAddresses node : ClusterFileReader.readDeployment(directory).addresses()) {
      var uri =
          URI.create("http://" + node.listeners().get(Listener.METRICS).advertised() + "/metrics");
      HttpRequest request = HttpRequest.newBuilder(uri).build();
      startRepeating(
          "scrapes",
          Duration.ofSeconds(5),
          () ->
              assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
                  .isEqualTo(200));
    }
  }

  private void startDropCopy() throws IOException, GeneralSecurityException {
    runCommand("credential clearer --firms 1-40 --read-only");
    Path file = directory.getClientCredentialFile("clearer");
    LongAdder reportCount = addCounter("drop_copy_reports");
    var client =
        new PhiladelphiaClient(
            PhiladelphiaClient.readFixAddresses(file).getLast(),
            ClientCredential.load(file),
            "CLEARER",
            "RIVANNE-DROPCOPY",
            _ -> reportCount.increment());
    startRepeating(
        "drop_copy_reads",
        Duration.ofMillis(1),
        () -> {
          client.receiveMessages();
          client.flushOutput();
        });
  }

  private void startMassCancels(ClientCredential credential) {
    RivanneClient client =
        RivanneClient.connect(
                credential,
                ClientOptions.DEFAULT.withRetryRefusals(true).withRequestTimeout(Polling.TIMEOUT))
            .join();
    int firmCount = client.getPermittedFirms().getFirmCount();
    startRepeating(
        "mass_cancels",
        Duration.ofMillis(100),
        () -> {
          var request =
              MassCancel.forFirm(1 + random.nextInt(firmCount), "mass-" + random.nextLong());
          client
              .cancelOrders(request)
              .thenAccept(result -> assertThat(result.reason()).isEqualTo(Reason.NONE))
              .whenComplete(
                  (_, cause) ->
                      Optional.ofNullable(cause).ifPresent(failure::completeExceptionally));
        });
  }

  private void startMarketData(ClientCredential credential) {
    counts.put("market_events", marketEventCount);
    EventLoop loop =
        NettyEventLoops.createForClient(
                "subscriber", 1, credential.authority(), failure::completeExceptionally)
            .getEventLoops()
            .getFirst();
    loop.execute(
        () ->
            marketSession =
                new SessionGroup(loop)
                    .openSession(
                        credential.gateways(), credential.token(), ClientOptions.DEFAULT, this));
  }

  private void startRepeating(String name, Duration interval, Executable step) {
    LongAdder count = addCounter(name);
    Runnable loop =
        () -> {
          try {
            while (!failure.isDone()) {
              step.execute();
              count.increment();
              Thread.sleep(interval);
            }
          } catch (Throwable cause) {
            failure.completeExceptionally(cause);
          }
        };
    Thread.ofPlatform().daemon().name(name).start(loop);
  }

  private LongAdder addCounter(String name) {
    return counts.computeIfAbsent(name, _ -> new LongAdder());
  }

  private void runCommand(String command) {
    commands.runInProcess(command).assertSuccess();
  }
}
