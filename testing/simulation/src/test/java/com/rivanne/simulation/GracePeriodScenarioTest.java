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
import com.rivanne.transport.EventLoop;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Grace periods of cancel-on-disconnect whose events a gateway sees late, or cannot report. */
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
  @ValueSource(ints = {0, 1})
  void shouldKeepTheGracePeriodOfALogonThatClosedWhileNoMatchingNodeRan(int delayedGateway) {
    RivanneClient earlier = connectAndSubmitOrder(1);
    List<SimulatedNode> nodes = scenario.cluster.getNodes(Role.MATCHING);
    nodes.forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofSeconds(2));
    connectClient(1, createMonitoredOptions(20)).close();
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
  @ExpectedToFail(
      value = "Only the memory of the restarted gateway had the later logon",
      withExceptions = AssertionError.class)
  void shouldKeepTheGracePeriodOfALogonWhoseGatewayRestartedWhileNoMatchingNodeRan() {
    RivanneClient earlier = connectAndSubmitOrder(1);
    List<SimulatedNode> nodes = scenario.cluster.getNodes(Role.MATCHING);
    nodes.forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofSeconds(2));
    connectClient(1, createMonitoredOptions(20)).close();
    gateways.get(1).killProcess();
    gateways.get(1).restartProcess();
    nodes.forEach(SimulatedNode::restartProcess);
    scenario.runFor(Duration.ofSeconds(10));

    earlier.close();

    assertCancelledAfter20Seconds();
  }

  @Test
  @ExpectedToFail(
      value = "A node uses a closed logon only for a session that has another connection",
      withExceptions = AssertionError.class)
  void shouldKeepTheGracePeriodOfALogonIfAllConnectionsClosedWhileNoMatchingNodeRan() {
    RivanneClient earlier = connectAndSubmitOrder(1);
    List<SimulatedNode> nodes = scenario.cluster.getNodes(Role.MATCHING);
    nodes.forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofSeconds(2));
    earlier.close();
    connectClient(1, createMonitoredOptions(20)).close();

    nodes.forEach(SimulatedNode::restartProcess);

    assertCancelledAfter20Seconds();
  }

  @Test
  @ExpectedToFail(
      value = "The gateway fails before it can tell a vanished client from an idle one",
      withExceptions = AssertionError.class)
  void shouldContinueTheGracePeriodOfAVanishedClientIfItsResumedGatewayFails() {
    connectAndSubmitOrder(20);
    SimulatedNode gateway = gateways.getFirst();
    gateway.getHost().pauseProcess();
    network.isolateHost(scenario.cluster.getClientHosts().getLast().getHostId());
    scenario.runFor(Duration.ofSeconds(10));
    gateway.getHost().resumeProcess();
    scenario.runFor(Duration.ofSeconds(1));

    gateway.killProcess();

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

  private RivanneClient connectClient(int gatewayIndex, ClientOptions options) {
    EventLoop loop = scenario.cluster.startClientHost().getEventLoop(0);
    var ports = List.of(scenario.cluster.getClientPorts().get(gatewayIndex));
    return scenario.awaitResult(
        RivanneClient.connect(loop, ports, SimulatedCluster.TOKEN, options));
  }

  private RivanneClient connectAndSubmitOrder(int gracePeriodS) {
    RivanneClient client = connectClient(0, createMonitoredOptions(gracePeriodS));
    String symbol = client.getReferenceData().getSymbol(0);
    Request order =
        Request.createLimitOrder(1, "monitored", symbol, Side.SELL, new BigDecimal(999_999), 1);
    Result result = scenario.awaitResult(client.submitRequest(order));
    assertThat(result.reason()).isEqualTo(Reason.NONE);
    orderId = result.orderId();
    return client;
  }

  private void assertCancelledAfter20Seconds() {
    scenario.runFor(Duration.ofSeconds(18));
    assertThat(getStatus()).isEqualTo(OrderStatus.LIVE);
    scenario.runFor(Duration.ofSeconds(4));
    assertThat(getStatus()).isEqualTo(OrderStatus.CANCELLED);
  }

  private OrderStatus getStatus() {
    return scenario
        .awaitResult(observer.queryOrders(OrderQuery.ofOrderId(1, orderId)))
        .getFirst()
        .status();
  }
}
