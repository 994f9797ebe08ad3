package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A firm that sends far more than its credit limit to every shard while nodes fail. */
class CreditFaultTest extends ClusterFixture {
  private static final BigDecimal PRICE = new BigDecimal("0.01");
  private static final long LIMIT = 6400;
  private static final long LARGE_CAP = LIMIT / 16;
  private static final long ORDER_VALUE = 100;
  private static final int SELLING_FIRM = FIRM_COUNT;

  private int firm = SELLING_FIRM;
  private int orderCount;

  @Override
  TemporaryCluster createCluster(Path parentDirectory) throws IOException {
    return new TemporaryCluster(
        parentDirectory, createDeployment(3), TemporaryCluster.Links.DIRECT);
  }

  /** Each shard has one reserved instrument. */
  @Override
  int getReservedCount() {
    return SHARD_COUNT;
  }

  @Test
  void shouldHoldTheBoundWhileLeadersAreKilledAndAfterARestart() throws Exception {
    assertThat(limitNextFirm("default")).isEqualTo(LIMIT);
    List<NodeConfig> leaders =
        List.of(
            waitForLeader(ClusterConfig.LEDGER_GROUP_ID, List.of()).findLeader().orElseThrow(),
            waitForLeader(0, List.of()).findLeader().orElseThrow());
    long acceptedValue;

    List<CompletableFuture<Result>> results = sendToEveryShard(client, 20);
    try (var _ = stopNodes(ProcessFault.KILL, leaders)) {
      results.addAll(sendToEveryShard(client, 20));
      acceptedValue = sumAcceptedValue(results);
    }
    stopNodes(ProcessFault.KILL, cluster.getConfig().nodes()).close();
    cluster.startUntilReady();

    assertThat(acceptedValue).isEqualTo(LIMIT);
    assertThat(sumAcceptedValue(sendToEveryShard(client, 1))).isZero();
    assertUsage(acceptedValue);
  }

  @Test
  void shouldAcceptOnlyTheCapsAndEveryCancelWhileTheLedgerCannotCount() throws Exception {
    long bound = limitNextFirm(Long.toString(LARGE_CAP));
    assertThat(bound).isEqualTo(LIMIT + SHARD_COUNT * LARGE_CAP);
    RivanneClient trader = connectNonRetryingClient(getNodes(Role.GATEWAY));
    List<Request> accepted = new ArrayList<>();

    try (var _ = stopNodes(ProcessFault.PAUSE, getNodes(Role.LEDGER))) {
      sendToEveryShard(trader, 10).stream()
          .map(CompletableFuture::join)
          .filter(Result::isAccepted)
          .forEach(result -> accepted.add(result.request()));
      assertThat(accepted.size() * ORDER_VALUE).isPositive().isLessThanOrEqualTo(bound - LIMIT);
      for (Request order : accepted) {
        assertThat(trader.submitRequest(ProbeOrders.createCancel(order)).join().reason())
            .isEqualTo(Reason.NONE);
      }
    }

    assertUsage(0);
  }

  @Test
  void shouldCountAFilledOrderAtThePriceOfItsFill() throws Exception {
    limitNextFirm("default");
    String symbol = getReservedSymbol(0);
    Request sell =
        Request.createLimitOrder(SELLING_FIRM, "sell", symbol, Side.SELL, BigDecimal.TEN, 3);
    Request buy = Request.createLimitOrder(firm, "buy", symbol, Side.BUY, new BigDecimal(20), 3);

    assertThat(client.submitRequest(sell).join().reason()).isEqualTo(Reason.NONE);
    assertThat(client.submitRequest(buy).join().reason()).isEqualTo(Reason.NONE);

    assertUsage(30);
  }

  /** Returns the bound that the command prints. */
  private long limitNextFirm(String shardCap) throws IOException {
    firm--;
    CsvRow bound =
        commands
            .runInProcess(
                "firm limit --timeout 120 --format csv --max-gross-exposure",
                LIMIT,
                "--shard-cap",
                shardCap,
                firm)
            .assertSuccess()
            .parseCsv()
            .getLast();
    assertThat(bound.getText("control")).isEqualTo("gross_exposure_bound");
    return bound.getDecimal("value").longValueExact();
  }

  private List<CompletableFuture<Result>> sendToEveryShard(
      RivanneClient trader, int countPerShard) {
    List<CompletableFuture<Result>> results = new ArrayList<>();
    IntStream.range(0, countPerShard * SHARD_COUNT)
        .mapToObj(index -> getReservedSymbol(index % SHARD_COUNT))
        .map(
            symbol ->
                Request.createLimitOrder(
                    firm, "c" + ++orderCount, symbol, Side.BUY, PRICE, 100 * ORDER_VALUE))
        .forEach(order -> results.add(trader.submitRequest(order)));
    return results;
  }

  private String getReservedSymbol(int index) {
    return client.getReferenceData().getInstruments().reversed().get(index).symbol();
  }

  private static long sumAcceptedValue(List<CompletableFuture<Result>> results) {
    List<Reason> reasons = results.stream().map(result -> result.join().reason()).toList();
    assertThat(reasons).isSubsetOf(Reason.NONE, Reason.CREDIT_LIMIT);
    return ORDER_VALUE * reasons.stream().filter(Reason.NONE::equals).count();
  }

  private void assertUsage(long grossExposure) throws InterruptedException {
    assertThat(client.queryCreditUsage(firm).join().orElseThrow().grossExposure())
        .isEqualByComparingTo(BigDecimal.valueOf(grossExposure));
    Polling.waitForValue(
        "the ledger has the same usage",
        () -> commands.runInProcess("firm usage --format csv", firm).stdout(),
        usage -> usage.contains("\n" + firm + "," + grossExposure + "."));
  }
}
