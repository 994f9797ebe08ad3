package com.rivanne.simulation;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.CancelOnDisconnect;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.DepthBook;
import com.rivanne.client.MarketDataListener;
import com.rivanne.client.MassCancel;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.ShardCommand.SetBand;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.cluster.control.ShardCommand.SetHalted;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.protocol.TradingState;
import com.rivanne.testkit.SimulatedNetwork;
import com.rivanne.transport.Endpoint;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The timing of cancel-on-disconnect, and the controls that gateways take part in. */
class ControlScenarioTest {
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(2);
  private static final ClientOptions MONITORED =
      ClientOptions.DEFAULT.withCancelOnDisconnect(new CancelOnDisconnect(GRACE_PERIOD, "desk"));
  private static final String SYMBOL = "ADDED";

  private final Scenario scenario = new Scenario(1);
  private final List<SimulatedNode> gateways = scenario.cluster.getNodes(Role.GATEWAY);
  private final List<Endpoint.ClientPort> ports = scenario.cluster.getClientPorts();
  private final SimulatedNetwork network = scenario.run.simulator().getNetwork();
  private final VenueControls venue = new VenueControls(scenario.operator, Duration.ofSeconds(10));
  // The scenario's own traders use neither this firm nor SYMBOL.
  private final int firm = scenario.cluster.getConfig().firmCount() + 1;
  // Logs on before the firm and the instrument exist.
  private final RivanneClient observer =
      scenario.connectClient(ports.subList(1, 2), ClientOptions.DEFAULT);

  @BeforeEach
  void addFirmAndInstrument() {
    scenario.stopWorkload();
    int id = scenario.cluster.getConfig().instruments().size();
    var listing = new Listing(firm, List.of(new InstrumentConfig(id, SYMBOL, 100, 0)));
    scenario.awaitResult(venue.extendListing(_ -> listing));
    assertThat(submitOrder(observer, "unmonitored")).isEqualTo(Reason.NONE);
  }

  @ParameterizedTest
  @CsvSource({"close client, 0", "kill gateway, 0", "pause gateway, 3", "isolate client, 3"})
  void shouldCancelOnceTheGracePeriodHasPassed(String fault, int detectionSeconds) {
    RivanneClient client = scenario.connectClient(ports.subList(0, 1), MONITORED);
    submitOrder(client, "monitored");
    scenario.runFor(Duration.ofSeconds(10));

    switch (fault) {
      case "close client" -> client.close();
      case "kill gateway" -> gateways.getFirst().killProcess();
      case "pause gateway" -> gateways.getFirst().getHost().pauseProcess();
      default -> network.isolateHost(scenario.cluster.getClientHosts().getLast().getHostId());
    }

    // The last heartbeat can precede the fault by 0.6 s.
    scenario.runFor(GRACE_PERIOD.plusSeconds(detectionSeconds).minusMillis(800));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.LIVE);
    scenario.runFor(Duration.ofMillis(1300));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.CANCELLED);
    assertThat(getStatus("unmonitored")).isEqualTo(OrderStatus.LIVE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill gateway", "pause gateway", "replace client", "kill leader"})
  void shouldKeepOrdersThroughFailover(String fault) {
    RivanneClient client = scenario.connectClient(ports, MONITORED);
    submitOrder(client, "monitored");

    switch (fault) {
      case "kill gateway" -> gateways.getFirst().killProcess();
      case "pause gateway" -> gateways.getFirst().getHost().pauseProcess();
      case "kill leader" -> scenario.getMembers(0).getFirst().killProcess();
      default -> {
        client.close();
        scenario.runFor(GRACE_PERIOD.dividedBy(2));
        scenario.connectClient(ports.reversed(), MONITORED);
      }
    }

    scenario.runFor(Duration.ofSeconds(10));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.LIVE);
  }

  @ParameterizedTest
  @CsvSource({"false, 20", "true, 20", "true, 2"})
  void shouldContinueTheGracePeriodUnderANewLeader(boolean restartNodes, int secondPeriodS) {
    RivanneClient first = scenario.connectClient(ports, createMonitoredOptions(20));
    submitOrder(first, "monitored");
    first.close();
    scenario.runFor(Duration.ofSeconds(15));
    RivanneClient second = scenario.connectClient(ports, createMonitoredOptions(secondPeriodS));
    scenario.runFor(Duration.ofSeconds(1));
    second.close();
    scenario.runFor(Duration.ofSeconds(12));

    List<SimulatedNode> members = scenario.getMembers(0);
    if (restartNodes) {
      members.forEach(SimulatedNode::killProcess);
      members.forEach(SimulatedNode::restartProcess);
    } else {
      members.getFirst().killProcess();
    }

    scenario.runFor(Duration.ofSeconds(7));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.LIVE);
    scenario.runFor(Duration.ofSeconds(7));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldKeepTheGracePeriodOfAnOrderWhenNewLinksRepeatBothLogons(int earlierGateway) {
    RivanneClient earlier = connectToGateway(earlierGateway, 20);
    RivanneClient later = connectToGateway(1 - earlierGateway, 1);
    restartMatchingNodes(earlierGateway);

    earlier.close();
    scenario.runFor(Duration.ofSeconds(3));
    later.close();

    assertCancelledAfter20Seconds();
  }

  @Test
  void shouldIgnoreTheGracePeriodOfAClosedLaterConnectionWhenMatchingNodesRestart() {
    RivanneClient earlier = connectToGateway(0, 20);
    connectToGateway(1, 1).close();
    scenario.runFor(Duration.ofSeconds(1));
    restartMatchingNodes(0);

    earlier.close();

    assertCancelledAfter20Seconds();
  }

  @Test
  void shouldCountTheLinkThatAControlCommandClosesAsSilent() {
    var shortPeriod = new CancelOnDisconnect(Duration.ofMillis(100), "desk");
    submitOrder(
        scenario.connectClient(
            ports.subList(0, 1), ClientOptions.DEFAULT.withCancelOnDisconnect(shortPeriod)),
        "monitored");

    gateways.getFirst().getHost().pauseProcess();
    setMaxRate(5);
    scenario.runFor(Duration.ofMillis(300));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.LIVE);

    scenario.runFor(Duration.ofSeconds(1));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.CANCELLED);
  }

  @Test
  void shouldStartThePeriodAtOnceAfterAGatewayHasReplacedAClosedLink() {
    var shortPeriod = new CancelOnDisconnect(Duration.ofMillis(1), "desk");
    ClientOptions options = ClientOptions.DEFAULT.withHeartbeatTimeout(Duration.ofSeconds(10));
    RivanneClient client =
        scenario.connectClient(ports.subList(0, 1), options.withCancelOnDisconnect(shortPeriod));
    submitOrder(client, "monitored");
    gateways.getFirst().getHost().pauseProcess();
    setMaxRate(5);
    gateways.getFirst().getHost().resumeProcess();
    scenario.runFor(Duration.ofMillis(300));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.LIVE);

    client.close();
    scenario.runFor(Duration.ofMillis(250));

    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.CANCELLED);
  }

  @ParameterizedTest
  @CsvSource({"0, 6000", "1, 6000", "1, 500"})
  void shouldKeepTheGracePeriodOfAnOrderWhenNodesReadAnEarlierLogonLate(
      int laterGateway, int logonIntervalMs) {
    for (SimulatedNode node : scenario.cluster.getNodes(Role.MATCHING)) {
      if (laterGateway == 0) {
        node.getHost().pauseProcess();
      } else {
        network.blockTraffic(gateways.getFirst().getId(), node.getId());
      }
    }
    scenario.connectClient(ports.subList(0, 1), createMonitoredOptions(1)).close();
    scenario.runFor(Duration.ofMillis(logonIntervalMs));
    RivanneClient later =
        scenario.connectClient(List.of(ports.get(laterGateway)), createMonitoredOptions(20));
    scenario.runFor(Duration.ofSeconds(1));
    if (laterGateway == 0) {
      scenario.cluster.getNodes(Role.MATCHING).forEach(node -> node.getHost().resumeProcess());
    }
    network.healPartitions();
    scenario.runFor(Duration.ofSeconds(5));
    submitOrder(later, "monitored");

    later.close();

    assertCancelledAfter20Seconds();
  }

  // After 5 s, the gateway has closed its link, so the paused node never reads the disconnect.
  @ParameterizedTest
  @ValueSource(ints = {-1, 2, 7})
  void shouldContinueTheGracePeriodWhenAResumedNodeLeadsAgain(int closeDelayS) {
    RivanneClient client = connectToGateway(0, 20);
    SimulatedNode leader = scenario.getMembers(0).getFirst();
    scenario.run.schedule(Duration.ofSeconds(2), () -> leader.getHost().pauseProcess());
    scenario.runFor(Duration.ofSeconds(2 + closeDelayS));

    client.close();
    scenario.run.schedule(Duration.ofSeconds(7), () -> leader.getHost().resumeProcess());

    scenario.runFor(Duration.ofMillis(19_900));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.LIVE);
    // The election does not count, nor does up to 1 s before each of the two leader changes.
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.CANCELLED);
  }

  @ParameterizedTest
  @CsvSource({"true, 8000, CANCELLED", "false, 8000, LIVE", "false, 22700, LIVE"})
  void shouldEndTheGracePeriodOnlyIfAResumedGatewayStillHasTheSession(
      boolean closeClient, int pauseMs, OrderStatus expectedStatus) {
    ClientOptions options = createMonitoredOptions(20).withHeartbeatTimeout(Duration.ofMinutes(1));
    RivanneClient client = scenario.connectClient(ports.subList(0, 1), options);
    submitOrder(client, "monitored");
    gateways.getFirst().getHost().pauseProcess();
    if (closeClient) {
      client.close();
    }

    scenario.runFor(Duration.ofMillis(pauseMs));
    gateways.getFirst().getHost().resumeProcess();

    scenario.runFor(Duration.ofMillis(22_750 - pauseMs));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.LIVE);
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(getStatus("monitored")).isEqualTo(expectedStatus);
  }

  @Test
  void shouldRememberSessionsAndAdditionsWhenEveryNodeRestarts() {
    RivanneClient client = scenario.connectClient(ports, MONITORED);
    submitOrder(client, "monitored");

    scenario.cluster.getNodes().forEach(SimulatedNode::killProcess);
    client.close();
    scenario.cluster.getNodes(Role.LEDGER).forEach(SimulatedNode::restartProcess);
    gateways.forEach(SimulatedNode::restartProcess);
    scenario.run.schedule(
        Duration.ofSeconds(3),
        () -> scenario.cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::restartProcess));
    RivanneClient newClient =
        scenario.connectClient(ports, ClientOptions.DEFAULT.withRetryRefusals(true));

    assertThat(submitOrder(newClient, "unmonitored")).isEqualTo(Reason.NONE);
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.CANCELLED);
  }

  @Test
  void shouldNotExecuteTheDelayedAttemptOfARejectedOrderAfterTheAdditionOfItsFirm() {
    var clientHost = scenario.cluster.startClientHost();
    int clientHostId = clientHost.getHostId();
    // A client starts at a random gateway, and this one must use the first.
    network.blockTraffic(clientHostId, gateways.getLast().getId());
    RivanneClient client =
        scenario.awaitResult(
            RivanneClient.connect(
                clientHost.getEventLoop(0), ports, SimulatedCluster.TOKEN, ClientOptions.DEFAULT));
    network.healPartitions();
    Request order =
        Request.createLimitOrder(firm + 1, "delayed", SYMBOL, Side.BUY, BigDecimal.ONE, 1);
    OrderQuery query = OrderQuery.ofClientOrderId(firm + 1, "delayed").withInstrument(SYMBOL);
    assertThat(scenario.awaitResult(client.submitRequest(order)).reason())
        .isEqualTo(Reason.UNKNOWN_FIRM);
    network.blockTraffic(clientHostId, gateways.getFirst().getId());

    var result = client.submitRequest(order);
    scenario.runFor(Duration.ofMillis(250));
    assertThat(result).as("the attempt through the blocked gateway").isNotDone();

    // The client fails over, and the shard's rejection also decides the first attempt.
    assertThat(scenario.awaitResult(result).reason()).isEqualTo(Reason.UNKNOWN_FIRM);
    scenario.awaitResult(
        venue.extendListing(listing -> new Listing(firm + 1, listing.instruments())));
    network.healPartitions();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(scenario.awaitResult(observer.queryOrders(query))).isEmpty();
    assertThat(scenario.awaitResult(client.submitRequest(order)).reason())
        .isEqualTo(Reason.UNKNOWN_FIRM);
  }

  @Test
  void shouldLimitTheRateOfAFirmAcrossItsConnections() {
    RivanneClient second = scenario.connectClient(ports.subList(1, 2), ClientOptions.DEFAULT);
    setMaxRate(5);

    assertThat(submitBurst(observer, "first"))
        .containsOnly(entry(Reason.NONE, 5L), entry(Reason.RATE_LIMITED, 25L));
    assertThat(submitOrder(second, "other connection")).isEqualTo(Reason.RATE_LIMITED);
    assertThat(
            scenario
                .awaitResult(second.cancelOrders(MassCancel.forFirm(firm, "all")))
                .cancelledOrderCount())
        .isEqualTo(6);
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(submitBurst(observer, "refilled")).containsEntry(Reason.NONE, 5L);
    setMaxRate(0);
    assertThat(submitBurst(observer, "lifted"))
        .containsKey(Reason.NONE)
        .doesNotContainKey(Reason.RATE_LIMITED);
  }

  @Test
  void shouldHaltAnAddedInstrumentThatTheConfigurationLacks() {
    assertThat(scenario.operator.getLocalInstruments())
        .extracting(InstrumentConfig::symbol)
        .doesNotContain(SYMBOL);

    assertThat(
            scenario
                .awaitResult(venue.changeAllInstruments(ids -> new SetHalted(ids, true)))
                .failures())
        .isEmpty();
    assertThat(submitOrder(observer, "halted")).isEqualTo(Reason.INSTRUMENT_HALTED);

    assertThat(
            scenario
                .awaitResult(venue.changeAllInstruments(ids -> new SetHalted(ids, false)))
                .failures())
        .isEmpty();
    assertThat(submitOrder(observer, "resumed")).isEqualTo(Reason.NONE);
  }

  @ParameterizedTest
  @CsvSource({"5, 5, 950, 1050", "5, 1000000, 950, 1050", "25, 25, 800, 800"})
  void shouldLimitTheRateOfAFirmAcrossGateways(
      int firstIntervalMs, int secondIntervalMs, long minAdmittedCount, long maxAdmittedCount) {
    RivanneClient first = scenario.connectClient(ports.subList(0, 1), ClientOptions.DEFAULT);
    setMaxRate(100);
    List<CompletableFuture<Result>> results = new ArrayList<>();

    // The first two seconds use up the initial burst, and are not counted.
    for (int timeMs = -1999; timeMs <= 10_000; timeMs++) {
      if (timeMs == 1) {
        results.clear();
      }
      if (timeMs % firstIntervalMs == 0) {
        results.add(first.submitRequest(createOrder("first" + timeMs)));
      }
      if (timeMs % secondIntervalMs == 0) {
        results.add(observer.submitRequest(createOrder("second" + timeMs)));
      }
      scenario.runFor(Duration.ofMillis(1));
    }

    assertThat(results.stream().map(scenario::awaitResult).filter(Result::isFinal).count())
        .isBetween(minAdmittedCount, maxAdmittedCount);
  }

  @Test
  void shouldEnforceAndPublishBandsAndHalts() {
    scenario.awaitResult(
        observer.submitRequest(
            Request.createLimitOrder(firm, "near", SYMBOL, Side.SELL, new BigDecimal("1.05"), 1)));
    scenario.awaitResult(
        observer.submitRequest(
            Request.createLimitOrder(firm, "far", SYMBOL, Side.SELL, new BigDecimal("999999"), 9)));
    scenario.awaitResult(
        venue.changeAllInstruments(ids -> new SetBand(ids, new PriceBand(10_000, 1000, true))));
    List<TradingState> states = new ArrayList<>();
    MarketDataListener listener =
        new MarketDataListener() {
          @Override
          public void onSnapshot(DepthBook book) {
            states.add(book.getState());
          }

          @Override
          public void onStateChange(DepthBook book) {
            states.add(book.getState());
          }
        };
    scenario.awaitResult(observer.subscribeMarketData(List.of(SYMBOL), listener));
    scenario.runFor(Duration.ofSeconds(1));

    Request through =
        Request.createLimitOrder(firm, "through", SYMBOL, Side.BUY, new BigDecimal("1.11"), 1);
    assertThat(scenario.awaitResult(observer.submitRequest(through)).reason())
        .isEqualTo(Reason.PRICE_BAND);
    scenario.awaitResult(
        observer.submitRequest(Request.createMarketOrder(firm, "market", SYMBOL, Side.BUY, 10)));
    scenario.awaitResult(venue.changeAllInstruments(ids -> new SetHalted(ids, true)));
    scenario.awaitResult(venue.changeAllInstruments(ids -> new SetBand(ids, null)));
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(List.of(getStatus("near"), getStatus("far"), getStatus("market")))
        .containsExactly(OrderStatus.FILLED, OrderStatus.LIVE, OrderStatus.CANCELLED);
    assertThat(states)
        .containsExactly(
            new TradingState(TradingPhase.TRADING, 9000, 11_000),
            new TradingState(TradingPhase.TRADING, 9450, 11_550),
            new TradingState(TradingPhase.HALTED, 9450, 11_550),
            new TradingState(TradingPhase.HALTED, 0, 0));
  }

  @ParameterizedTest
  @CsvSource({"none, 1200", "partition, 10", "one-way partition, 1200", "partition, 1200"})
  void shouldKeepTheAverageRateThroughBurstsAndPartitions(String fault, int intervalMs) {
    RivanneClient first = scenario.connectClient(ports.subList(0, 1), ClientOptions.DEFAULT);
    setMaxRate(30);
    int firstHostId = gateways.get(0).getHost().getHostId();
    int secondHostId = gateways.get(1).getHost().getHostId();
    switch (fault) {
      case "partition" -> network.partitionHosts(firstHostId, secondHostId);
      case "one-way partition" -> network.blockTraffic(firstHostId, secondHostId);
      default -> {}
    }
    scenario.runFor(Duration.ofSeconds(1));
    List<CompletableFuture<Result>> results = new ArrayList<>();

    for (int timeMs = 0; timeMs < 18_000; timeMs += intervalMs) {
      for (int index = 0; index < Math.ceilDiv(intervalMs, 40); index++) {
        results.add(first.submitRequest(createOrder("first" + results.size())));
        results.add(observer.submitRequest(createOrder("second" + results.size())));
      }
      scenario.runFor(Duration.ofMillis(intervalMs));
    }

    assertThat(results.stream().map(scenario::awaitResult).filter(Result::isFinal).count())
        .isBetween(16L * 30, 20L * 30);
  }

  @Test
  void shouldAdmitOneBurstOnEachGatewayAndThenWaitUntilTheRateCoversBoth() {
    assertThat(submitBurstsOnTwoGateways(5)).isEqualTo(10);

    scenario.runFor(Duration.ofMillis(700));
    assertThat(submitOrder(observer, "early")).isEqualTo(Reason.RATE_LIMITED);
    scenario.runFor(Duration.ofMillis(700));
    assertThat(submitOrder(observer, "late")).isNotEqualTo(Reason.RATE_LIMITED);
  }

  @Test
  @ExpectedToFail(
      value = "No order waits for the usage of other gateways",
      withExceptions = AssertionError.class)
  void shouldAdmitOneBurstOverAllGateways() {
    assertThat(submitBurstsOnTwoGateways(5)).isEqualTo(5);
  }

  @Test
  void shouldNotChargeAResumedGatewayForTheOrdersDuringItsPause() {
    setMaxRate(40);
    scenario.runFor(Duration.ofSeconds(1));
    gateways.getFirst().getHost().pauseProcess();
    for (int index = 0; index < 200; index++) {
      assertThat(submitOrder(observer, "paused" + index)).isNotEqualTo(Reason.RATE_LIMITED);
      scenario.runFor(Duration.ofMillis(50));
    }

    gateways.getFirst().getHost().resumeProcess();
    scenario.runFor(Duration.ofMillis(500));

    assertThat(
            submitBurst(
                scenario.connectClient(ports.subList(0, 1), ClientOptions.DEFAULT), "resumed"))
        .doesNotContainKey(Reason.RATE_LIMITED);
  }

  private static ClientOptions createMonitoredOptions(int gracePeriodS) {
    return ClientOptions.DEFAULT.withCancelOnDisconnect(
        new CancelOnDisconnect(Duration.ofSeconds(gracePeriodS), "desk"));
  }

  private RivanneClient connectToGateway(int gatewayIndex, int gracePeriodS) {
    RivanneClient client =
        scenario.connectClient(
            List.of(ports.get(gatewayIndex)), createMonitoredOptions(gracePeriodS));
    submitOrder(client, "monitored");
    scenario.runFor(Duration.ofSeconds(1));
    return client;
  }

  /** The gateway at {@code delayedGateway} opens its new links last. */
  private void restartMatchingNodes(int delayedGateway) {
    for (SimulatedNode node : scenario.cluster.getNodes(Role.MATCHING)) {
      node.killProcess();
      network.blockTraffic(gateways.get(delayedGateway).getId(), node.getId());
      node.restartProcess();
      scenario.runFor(Duration.ofSeconds(2));
      network.healPartitions();
      scenario.runFor(Duration.ofSeconds(5));
    }
  }

  private void assertCancelledAfter20Seconds() {
    scenario.runFor(Duration.ofSeconds(18));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.LIVE);
    scenario.runFor(Duration.ofSeconds(4));
    assertThat(getStatus("monitored")).isEqualTo(OrderStatus.CANCELLED);
  }

  private void setMaxRate(long rate) {
    scenario.awaitResult(
        venue.submitCommand(
            new SetFirmControl(FirmSet.of(firm), FirmControl.MAX_ORDER_RATE, rate)));
    scenario.runFor(Duration.ofMillis(100));
  }

  private Map<Reason, Long> submitBurst(RivanneClient client, String idPrefix) {
    List<CompletableFuture<Result>> results =
        IntStream.range(0, 30)
            .mapToObj(index -> client.submitRequest(createOrder(idPrefix + index)))
            .toList();
    return results.stream()
        .map(scenario::awaitResult)
        .collect(Collectors.groupingBy(Result::reason, Collectors.counting()));
  }

  private Reason submitOrder(RivanneClient client, String id) {
    return scenario.awaitResult(client.submitRequest(createOrder(id))).reason();
  }

  private Request createOrder(String id) {
    return Request.createLimitOrder(firm, id, SYMBOL, Side.BUY, BigDecimal.ONE, 1);
  }

  private OrderStatus getStatus(String id) {
    return scenario
        .awaitResult(
            observer.queryOrders(OrderQuery.ofClientOrderId(firm, id).withInstrument(SYMBOL)))
        .getFirst()
        .status();
  }

  /** Returns the number of admitted orders. */
  private long submitBurstsOnTwoGateways(int maxRate) {
    RivanneClient first = scenario.connectClient(ports.subList(0, 1), ClientOptions.DEFAULT);
    setMaxRate(maxRate);
    List<CompletableFuture<Result>> results = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      results.add(first.submitRequest(createOrder("first" + index)));
      results.add(observer.submitRequest(createOrder("second" + index)));
    }
    return results.stream().map(scenario::awaitResult).filter(Result::isFinal).count();
  }
}
