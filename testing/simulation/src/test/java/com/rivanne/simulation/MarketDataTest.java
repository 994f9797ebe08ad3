package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.DepthBook;
import com.rivanne.client.MarketDataListener;
import com.rivanne.client.PriceLevel;
import com.rivanne.client.Request;
import com.rivanne.client.RivanneClient;
import com.rivanne.client.Trade;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.Role;
import com.rivanne.node.Node;
import com.rivanne.node.NodeSettings;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.simulation.history.History;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reader of a book that is many pages deep, which {@link SimulationTest} does not build. */
class MarketDataTest {
  private static final String SYMBOL = "SIM0";
  private static final int LEVEL_COUNT = 600;
  private static final int BID_QUANTITY = 10_000;

  private final RunContext run =
      new RunContext(new Simulator(1), new History(), new Coverage(), _ -> {});
  private final SimulatedCluster cluster = new SimulatedCluster(run);
  private final List<Long> tradeSequences = new ArrayList<>();
  private final List<DepthBook> snapshots = new ArrayList<>();
  private final MarketDataListener listener =
      new MarketDataListener() {
        @Override
        public void onSnapshot(DepthBook book) {
          snapshots.add(book);
        }

        @Override
        public void onTrade(Trade trade) {
          tradeSequences.add(trade.sequence());
        }
      };
  private SimulatedHost readerHost;
  private RivanneClient reader;
  private RivanneClient trader;
  private int tradeCount;

  @BeforeEach
  void buildBook() {
    run.simulator().getNetwork().setSocketBufferBytes(1 << 10);
    cluster.getNodes().forEach(this::startNode);
    readerHost = cluster.startClientHost();
    reader = connectClient(readerHost);
    trader = connectClient(cluster.startClientHost());
    submitRequests(
        IntStream.rangeClosed(1, LEVEL_COUNT)
            .mapToObj(
                price ->
                    Request.createLimitOrder(
                        1, "b" + price, SYMBOL, Side.BUY, new BigDecimal(price), BID_QUANTITY)));
  }

  @Test
  void shouldJoinWhileBookChanges() {
    var subscription = reader.subscribeMarketData(List.of(SYMBOL), listener);
    while (snapshots.isEmpty() && !subscription.isCompletedExceptionally()) {
      executeTrades(1);
    }

    assertBookCurrent();
    assertThat(tradeSequences).endsWith((long) tradeCount);
  }

  @Test
  void shouldGiveSlowReaderEveryTradeAndNewSnapshot() {
    subscribeTo(List.of(SYMBOL));
    readerHost.pauseProcess();
    executeTrades(1000);
    readerHost.resumeProcess();

    assertBookCurrent();
    assertThat(snapshots).hasSizeGreaterThan(1);
    assertThat(tradeSequences).isEqualTo(LongStream.rangeClosed(1, tradeCount).boxed().toList());
  }

  @Test
  void shouldSendNothingBetweenSubscriptions() {
    subscribeTo(List.of(SYMBOL));
    subscribeTo(List.of());
    executeTrades(3);
    subscribeTo(List.of(SYMBOL));
    executeTrades(1);

    assertBookCurrent();
    assertThat(tradeSequences).containsExactly(4L);
  }

  @Test
  void shouldNotGiveANewSubscriptionTheTradesOfAnEndedOne() {
    resubscribeWhilePausedAndTrade();
    readerHost.resumeProcess();
    run.simulator().runFor(Duration.ofSeconds(2));
    executeTrades(1);

    assertBookCurrent();
    assertThat(tradeSequences).containsExactly(1001L);
  }

  @Test
  void shouldNotGiveAnInstrumentThatIsAddedAgainTheTradesOfAnOutage() {
    ClusterConfig config = cluster.getConfig();
    String otherSymbol = "SIM" + config.getShardCount();
    List<SimulatedHost> gateways = listGateways();
    subscribeTo(List.of(SYMBOL, otherSymbol));
    // The reader misses the trades, and has no gateway while it changes its instruments.
    readerHost.pauseProcess();
    executeTrades(1000);
    gateways.forEach(SimulatedHost::pauseProcess);
    readerHost.resumeProcess();
    subscribeTo(List.of(otherSymbol));
    assertThat(tradeSequences).hasSizeLessThan(1000);
    tradeSequences.clear();
    subscribeTo(List.of(SYMBOL, otherSymbol));
    gateways.forEach(SimulatedHost::resumeProcess);
    run.simulator().runFor(Duration.ofSeconds(10));
    executeTrades(1);
    run.simulator().runFor(Duration.ofSeconds(2));

    assertThat(tradeSequences).containsExactly(1001L);
  }

  @Test
  void shouldNotGiveANewInstrumentTheTradesBeforeItsSnapshot() {
    String otherSymbol = "SIM" + cluster.getConfig().getShardCount();
    subscribeTo(List.of(otherSymbol));
    // The reader's position falls behind the trades.
    readerHost.pauseProcess();
    executeTrades(100);
    List<SimulatedHost> gateways = listGateways();
    gateways.forEach(SimulatedHost::pauseProcess);
    gateways.forEach(
        gateway ->
            run.simulator()
                .getNetwork()
                .resetConnections(readerHost.getHostId(), gateway.getHostId()));
    readerHost.resumeProcess();
    subscribeTo(List.of(SYMBOL, otherSymbol));
    gateways.forEach(SimulatedHost::resumeProcess);
    run.simulator().runFor(Duration.ofSeconds(10));
    executeTrades(1);
    run.simulator().runFor(Duration.ofSeconds(2));

    assertThat(tradeSequences).containsExactly(101L);
  }

  @Test
  void shouldNotResumeEndedSubscriptionAfterReconnect() {
    resubscribeWhilePausedAndTrade();
    // The reader gets frames of the ended subscription, and none of the new one.
    listGateways().forEach(SimulatedHost::pauseProcess);
    readerHost.resumeProcess();
    run.simulator().runFor(Duration.ofSeconds(10));
    listGateways().forEach(SimulatedHost::resumeProcess);
    run.simulator().runFor(Duration.ofSeconds(10));
    executeTrades(1);

    assertBookCurrent();
    assertThat(tradeSequences).containsExactly(1001L);
  }

  private List<SimulatedHost> listGateways() {
    return cluster.getNodes().stream()
        .filter(node -> node.getRole() == Role.GATEWAY)
        .map(SimulatedNode::getHost)
        .toList();
  }

  /** A matching node's random settings could limit the book to a few orders. */
  private void startNode(SimulatedNode node) {
    if (node.getRole() == Role.MATCHING) {
      ClusterConfig config = cluster.getConfig();
      var host =
          run.simulator().startNode(node.getId(), config.getNode(node.getId()).eventLoopCount());
      Node.startReplicas(
          host,
          config,
          node.getId(),
          node.getDisk().getRoot(),
          List.of(SimulatedCluster.CREDENTIAL),
          NodeSettings.SMALL);
    } else {
      node.restartProcess();
    }
  }

  private void assertBookCurrent() {
    run.simulator().runFor(Duration.ofSeconds(5));
    List<PriceLevel> expected = new ArrayList<>();
    for (int price = LEVEL_COUNT; price > 0; price--) {
      long quantity = BID_QUANTITY - (price == LEVEL_COUNT ? tradeCount : 0L);
      expected.add(
          new PriceLevel(Side.BUY, Prices.toDecimal(price * Prices.UNITS_PER_WHOLE), quantity));
    }
    assertThat(snapshots.getLast().getLevels(Side.BUY, Integer.MAX_VALUE)).isEqualTo(expected);
    assertThat(snapshots.getLast().getSequence()).isEqualTo(LEVEL_COUNT + tradeCount);
  }

  private void subscribeTo(List<String> symbols) {
    awaitResult(reader.subscribeMarketData(symbols, listener));
    run.simulator().runFor(Duration.ofSeconds(2));
  }

  private void executeTrades(int count) {
    submitRequests(
        Stream.generate(
                () -> Request.createMarketOrder(2, "s" + ++tradeCount, SYMBOL, Side.SELL, 1))
            .limit(count));
  }

  private void submitRequests(Stream<Request> requests) {
    for (var result : requests.map(trader::submitRequest).toList()) {
      assertThat(awaitResult(result).reason()).isEqualTo(Reason.NONE);
    }
  }

  private RivanneClient connectClient(SimulatedHost host) {
    var options =
        ClientOptions.DEFAULT.withRetryRefusals(true).withRequestTimeout(Duration.ofMinutes(1));
    return awaitResult(
        RivanneClient.connect(
            host.getEventLoop(0), cluster.getClientPorts(), SimulatedCluster.TOKEN, options));
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    run.simulator().runUntil(future::isDone, Duration.ofMinutes(2));
    return future.join();
  }

  private void resubscribeWhilePausedAndTrade() {
    awaitResult(reader.subscribeMarketData(List.of(SYMBOL), new MarketDataListener() {}));
    run.simulator().runFor(Duration.ofSeconds(2));
    readerHost.pauseProcess();
    var _ = reader.subscribeMarketData(List.of(), new MarketDataListener() {});
    var _ = reader.subscribeMarketData(List.of(SYMBOL), listener);
    executeTrades(1000);
  }
}
