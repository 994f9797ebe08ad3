package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.CancelOnDisconnect;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.Role;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.testkit.SimulatedNetwork;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which grace period cancel-on-disconnect uses, and which time counts toward it. */
class GracePeriodScenarioTest {
  private final Scenario scenario = new Scenario(1);
  private final List<SimulatedNode> gateways = scenario.cluster.getNodes(Role.GATEWAY);
  private final SimulatedNetwork network = scenario.run.simulator().getNetwork();
  private final RivanneClient observer = connectClient(1, ClientOptions.DEFAULT);
  private long orderId;

  enum GatewayFault {
    KILL,
    PAUSE,
    DRAIN
  }

  @BeforeEach
  void stopWorkload() {
    scenario.stopWorkload();
  }

  @ParameterizedTest
  @CsvSource({"2, 20", "20, 2"})
  void shouldCancelEachOrderAfterItsOwnGracePeriod(int firstPeriodS, int secondPeriodS) {
    RivanneClient first = connectAndSubmitOrder(firstPeriodS);
    long firstOrderId = orderId;
    RivanneClient second = connectClient(1, createMonitoredOptions(secondPeriodS));
    long secondOrderId = submitOrder(second, "second");
    first.close();
    scenario.runFor(Duration.ofSeconds(25));
    assertThat(getStatus(firstOrderId)).isEqualTo(OrderStatus.LIVE);

    second.close();

    scenario.runFor(Duration.ofMillis(2_250));
    assertThat(getStatus(firstPeriodS == 2 ? firstOrderId : secondOrderId))
        .isEqualTo(OrderStatus.CANCELLED);
    orderId = firstPeriodS == 2 ? secondOrderId : firstOrderId;
    scenario.runFor(Duration.ofSeconds(17));
    assertThat(getStatus()).isEqualTo(OrderStatus.LIVE);
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(getStatus()).isEqualTo(OrderStatus.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void shouldKeepTheOrdersOfALiveSessionWhileMatchingNodesStallAtRandom(long seed) {
    var shortPeriod = new CancelOnDisconnect(Duration.ofMillis(1), "desk");
    orderId =
        submitOrder(
            connectClient(0, ClientOptions.DEFAULT.withCancelOnDisconnect(shortPeriod)), "live");
    List<SimulatedNode> nodes = scenario.cluster.getNodes(Role.MATCHING);

    var random = new SplittableRandom(seed);

    for (int count = 0; count < 10; count++) {
      List<SimulatedNode> stalled = nodes.stream().filter(_ -> random.nextInt(4) > 0).toList();
      stalled.forEach(node -> node.getHost().pauseProcess());
      blockNewLinks(stalled);
      scenario.runFor(Duration.ofMillis(random.nextInt(100, 8_000)));
      stalled.forEach(node -> node.getHost().resumeProcess());
      scenario.runFor(Duration.ofMillis(random.nextInt(1, 5_000)));
      network.healPartitions();
      scenario.runFor(Duration.ofMillis(random.nextInt(1, 3_000)));
    }

    scenario.runFor(Duration.ofSeconds(10));
    assertThat(getStatus()).isEqualTo(OrderStatus.LIVE);
  }

  @Test
  void shouldKeepTheOrdersOfALiveSessionWhileResumedNodesAcceptNoConnection() {
    connectAndSubmitOrder(1);
    List<SimulatedNode> nodes = scenario.cluster.getNodes(Role.MATCHING);
    nodes.forEach(node -> node.getHost().pauseProcess());
    blockNewLinks(nodes);
    scenario.runFor(Duration.ofSeconds(6));

    nodes.forEach(node -> node.getHost().resumeProcess());

    scenario.runFor(Duration.ofSeconds(10));
    network.healPartitions();
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(getStatus()).isEqualTo(OrderStatus.LIVE);
  }

  @Test
  void shouldKeepTheOrdersOfALiveSessionWhoseGatewayReachesRestartedNodesLast() {
    connectAndSubmitOrder(1);
    List<SimulatedNode> nodes = scenario.cluster.getNodes(Role.MATCHING);
    nodes.forEach(SimulatedNode::killProcess);
    for (SimulatedNode node : nodes) {
      gateways.forEach(gateway -> network.blockTraffic(gateway.getId(), node.getId()));
      node.restartProcess();
    }
    scenario.runFor(Duration.ofMillis(2_500));

    network.healPartitions();

    scenario.runFor(Duration.ofSeconds(10));
    assertThat(getStatus()).isEqualTo(OrderStatus.LIVE);
  }

  @Test
  void shouldKeepTheOrdersOfALiveSessionWhoseGatewayConnectsOver3SecondsAfterAnother() {
    connectAndSubmitOrder(1);
    restartNodesWithoutLinksOfFirstGateway();

    network.healPartitions();

    scenario.runFor(Duration.ofSeconds(10));
    assertThat(getStatus()).isEqualTo(OrderStatus.LIVE);
  }

  @Test
  void shouldKeepTheOrdersOfASessionThatARestartedGatewayRefusesUntilItConnects() {
    connectAndSubmitOrder(8);
    SimulatedNode gateway = gateways.getFirst();
    gateway.killProcess();
    for (SimulatedNode node : scenario.cluster.getNodes(Role.MATCHING)) {
      network.blockNewConnections(gateway.getId(), node.getId());
    }
    gateway.restartProcess();
    scenario.runFor(Duration.ofSeconds(20));

    network.healPartitions();

    scenario.runFor(Duration.ofSeconds(10));
    assertThat(getStatus()).isEqualTo(OrderStatus.LIVE);
  }

  @Test
  void shouldCancelTheOrdersOfAClientThatDiesBeforeItsGatewayConnects() {
    RivanneClient client = connectAndSubmitOrder(1);
    restartNodesWithoutLinksOfFirstGateway();
    scenario.runFor(Duration.ofSeconds(20));
    assertThat(getStatus()).isEqualTo(OrderStatus.LIVE);

    client.close();

    scenario.runFor(Duration.ofMillis(5_300));
    assertThat(getStatus()).isEqualTo(OrderStatus.CANCELLED);
  }

  @Test
  void shouldCancelTheOrdersBehindAPartitionThatOtherGatewaysBridge() {
    connectAndSubmitOrder(10);
    for (SimulatedNode node : scenario.cluster.getNodes(Role.MATCHING)) {
      network.partitionHosts(gateways.getFirst().getId(), node.getId());
    }

    scenario.runFor(Duration.ofMillis(13_400));

    assertThat(getStatus()).isEqualTo(OrderStatus.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldIgnoreTheGracePeriodOfALogonThatClosedWhileNoMatchingNodeRan(int delayedGateway) {
    RivanneClient earlier = connectAndSubmitOrder(20);
    List<SimulatedNode> nodes = scenario.cluster.getNodes(Role.MATCHING);
    nodes.forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofSeconds(2));
    connectClient(1, createMonitoredOptions(1)).close();
    scenario.runFor(Duration.ofSeconds(30));
    nodes.forEach(node -> network.blockTraffic(gateways.get(delayedGateway).getId(), node.getId()));
    nodes.forEach(SimulatedNode::restartProcess);
    scenario.runFor(Duration.ofMillis(250));
    network.healPartitions();
    scenario.runFor(Duration.ofSeconds(10));

    earlier.close();

    assertCancelledAfter20Seconds();
  }

  @Test
  void shouldIgnoreTheGracePeriodOfALogonWhoseGatewayRestartedWhileNoMatchingNodeRan() {
    RivanneClient earlier = connectAndSubmitOrder(20);
    List<SimulatedNode> nodes = scenario.cluster.getNodes(Role.MATCHING);
    nodes.forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofSeconds(2));
    connectClient(1, createMonitoredOptions(1)).close();
    gateways.get(1).killProcess();
    gateways.get(1).restartProcess();
    nodes.forEach(SimulatedNode::restartProcess);
    scenario.runFor(Duration.ofSeconds(10));

    earlier.close();

    assertCancelledAfter20Seconds();
  }

  @Test
  void shouldIgnoreTheGracePeriodOfALogonIfAllConnectionsClosedWhileNoMatchingNodeRan() {
    RivanneClient earlier = connectAndSubmitOrder(20);
    List<SimulatedNode> nodes = scenario.cluster.getNodes(Role.MATCHING);
    nodes.forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofSeconds(2));
    earlier.close();
    connectClient(1, createMonitoredOptions(1)).close();

    nodes.forEach(SimulatedNode::restartProcess);

    assertCancelledAfter20Seconds();
  }

  /** The gateway fails before it can tell this client from an idle one. */
  @Test
  void shouldStartAWholePeriodForAVanishedClientIfItsResumedGatewayFails() {
    isolateClientDuringAPauseAndKillItsResumedGateway();

    assertCancelledAfter20Seconds();
  }

  @Test
  @ExpectedToFail(
      value = "The gateway fails before it can tell a vanished client from an idle one",
      withExceptions = AssertionError.class)
  void shouldContinueTheGracePeriodOfAVanishedClientIfItsResumedGatewayFails() {
    isolateClientDuringAPauseAndKillItsResumedGateway();

    scenario.runFor(Duration.ofSeconds(14));
    assertThat(getStatus()).isEqualTo(OrderStatus.CANCELLED);
  }

  @Test
  void shouldContinueTheGracePeriodOfAClientThatVanishedWhileItsGatewayWasPaused() {
    connectAndSubmitOrder(20);
    gateways.getFirst().getHost().pauseProcess();
    // The gateway reads these heartbeats only after its pause.
    scenario.runFor(Duration.ofSeconds(2));
    network.isolateHost(scenario.cluster.getClientHosts().getLast().getHostId());
    scenario.runFor(Duration.ofSeconds(8));

    gateways.getFirst().getHost().resumeProcess();

    scenario.runFor(Duration.ofMillis(12_500));
    assertThat(getStatus()).isEqualTo(OrderStatus.LIVE);
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(getStatus()).isEqualTo(OrderStatus.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(ints = {450, 2_000})
  void shouldStartAWholePeriodIfAClientClosesAfterItsGatewayHasResumed(int closeDelayMs) {
    RivanneClient client = connectAndSubmitOrder(20);
    gateways.getFirst().getHost().pauseProcess();
    scenario.runFor(Duration.ofSeconds(10));
    gateways.getFirst().getHost().resumeProcess();
    scenario.runFor(Duration.ofMillis(closeDelayMs));

    client.close();

    assertCancelledAfter20Seconds();
  }

  @ParameterizedTest
  @CsvSource({"KILL, 200", "KILL, 800", "PAUSE, 200", "PAUSE, 800", "DRAIN, 500"})
  void shouldStartAWholePeriodIfAResumedGatewayFailsBeforeTheNextHeartbeat(
      GatewayFault fault, int faultDelayMs) {
    connectAndSubmitOrder(20);
    SimulatedNode gateway = gateways.getFirst();
    gateway.getHost().pauseProcess();
    scenario.runFor(Duration.ofSeconds(10));
    // To the gateway, this client equals an idle one whose next heartbeat is not yet due.
    scenario.cluster.getClientHosts().getLast().pauseProcess();
    gateway.getHost().resumeProcess();
    scenario.runFor(Duration.ofMillis(faultDelayMs));

    switch (fault) {
      case KILL -> gateway.killProcess();
      case DRAIN -> {
        gateway.prepareShutdown();
        // The gateway then closes the connections that remain.
        scenario.runFor(Duration.ofSeconds(2));
      }
      case PAUSE -> {
        gateway.getHost().pauseProcess();
        scenario.runFor(Duration.ofSeconds(3));
      }
    }

    assertCancelledAfter20Seconds();
  }

  /** The client never leaves a silent gateway. */
  private static ClientOptions createMonitoredOptions(int gracePeriodS) {
    return ClientOptions.DEFAULT
        .withHeartbeatTimeout(Duration.ofMinutes(1))
        .withCancelOnDisconnect(new CancelOnDisconnect(Duration.ofSeconds(gracePeriodS), "desk"));
  }

  private void restartNodesWithoutLinksOfFirstGateway() {
    List<SimulatedNode> nodes = scenario.cluster.getNodes(Role.MATCHING);
    nodes.forEach(SimulatedNode::killProcess);
    for (SimulatedNode node : nodes) {
      network.blockNewConnections(gateways.getFirst().getId(), node.getId());
      node.restartProcess();
    }
    scenario.runFor(Duration.ofSeconds(8));
  }

  private void blockNewLinks(List<SimulatedNode> nodes) {
    for (SimulatedNode gateway : gateways) {
      nodes.forEach(node -> network.blockNewConnections(gateway.getId(), node.getId()));
    }
  }

  private void isolateClientDuringAPauseAndKillItsResumedGateway() {
    connectAndSubmitOrder(20);
    SimulatedNode gateway = gateways.getFirst();
    gateway.getHost().pauseProcess();
    network.isolateHost(scenario.cluster.getClientHosts().getLast().getHostId());
    scenario.runFor(Duration.ofSeconds(10));
    gateway.getHost().resumeProcess();
    scenario.runFor(Duration.ofSeconds(1));
    gateway.killProcess();
  }

  private RivanneClient connectClient(int gatewayIndex, ClientOptions options) {
    return scenario.connectClient(
        List.of(scenario.cluster.getClientPorts().get(gatewayIndex)), options);
  }

  private RivanneClient connectAndSubmitOrder(int gracePeriodS) {
    RivanneClient client = connectClient(0, createMonitoredOptions(gracePeriodS));
    orderId = submitOrder(client, "monitored");
    return client;
  }

  /** Returns the order ID. */
  private long submitOrder(RivanneClient client, String id) {
    String symbol = client.getReferenceData().getSymbol(0);
    Request order = Request.createLimitOrder(1, id, symbol, Side.SELL, new BigDecimal(999_999), 1);
    Result result = scenario.awaitResult(client.submitRequest(order));
    assertThat(result.reason()).isEqualTo(Reason.NONE);
    return result.orderId();
  }

  private void assertCancelledAfter20Seconds() {
    scenario.runFor(Duration.ofSeconds(18));
    assertThat(getStatus()).isEqualTo(OrderStatus.LIVE);
    scenario.runFor(Duration.ofSeconds(4));
    assertThat(getStatus()).isEqualTo(OrderStatus.CANCELLED);
  }

  private OrderStatus getStatus() {
    return getStatus(orderId);
  }

  private OrderStatus getStatus(long id) {
    return scenario
        .awaitResult(observer.queryOrders(OrderQuery.ofOrderId(1, id)))
        .getFirst()
        .status();
  }
}
