package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.CancelOnDisconnect;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.cluster.Role;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.Side;
import com.rivanne.testkit.SimulatedNetwork;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A grace period runs only while the venue could have heard the client or taken it back. */
class HealthyClientScenarioTest {
  private final Scenario scenario = new Scenario(1);
  private final List<SimulatedNode> gateways = scenario.cluster.getNodes(Role.GATEWAY);
  private final List<SimulatedNode> matchingNodes = scenario.cluster.getNodes(Role.MATCHING);
  private final List<Endpoint.ClientPort> ports = scenario.cluster.getClientPorts();
  private final SimulatedNetwork network = scenario.run.simulator().getNetwork();
  private long orderId;

  @BeforeEach
  void stopWorkload() {
    scenario.stopWorkload();
  }

  @ParameterizedTest
  @ValueSource(ints = {2_500, 6_000, 12_000})
  void shouldKeepOrdersWhileMatchingNodesPauseAndAnotherGatewayIsSilent(int pauseMs) {
    gateways.getLast().getHost().pauseProcess();
    submitOrder(ports, 100);

    matchingNodes.forEach(node -> node.getHost().pauseProcess());
    scenario.runFor(Duration.ofMillis(pauseMs));
    matchingNodes.forEach(node -> node.getHost().resumeProcess());

    scenario.runFor(Duration.ofSeconds(10));
    assertThat(queryStatus(0)).isEqualTo(OrderStatus.LIVE);
  }

  @Test
  void shouldKeepOrdersWhileLogonsAreRefusedAndCancelThemAfterTheLastOne() {
    RivanneClient client = submitOrder(ports.subList(0, 1), 1_000);
    gateways.getFirst().prepareShutdown();
    scenario.runFor(Duration.ofSeconds(15));
    assertThat(queryStatus(1)).isEqualTo(OrderStatus.LIVE);

    client.close();

    scenario.runFor(Duration.ofMillis(4_300));
    assertThat(queryStatus(1)).isEqualTo(OrderStatus.CANCELLED);
  }

  @Test
  void shouldStartThePeriodAtOnceIfADismissedClientClosesAfterItsReturn() {
    gateways.getLast().killProcess();
    RivanneClient client = submitOrder(ports, 1);
    gateways.getLast().restartProcess();
    scenario.runFor(Duration.ofSeconds(2));
    gateways.getFirst().prepareShutdown();
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(queryStatus(1)).isEqualTo(OrderStatus.LIVE);

    client.close();

    scenario.runFor(Duration.ofMillis(250));
    assertThat(queryStatus(1)).isEqualTo(OrderStatus.CANCELLED);
  }

  @Test
  void shouldReturnWithinThePeriodWhileTheNextGatewayIsSilent() {
    gateways.getLast().getHost().pauseProcess();
    submitOrder(ports, 1_000);

    gateways.getFirst().killProcess();
    gateways.getFirst().restartProcess();

    scenario.runFor(Duration.ofSeconds(10));
    assertThat(queryStatus(0)).isEqualTo(OrderStatus.LIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldCancelNothingBeforeAnyGatewayReachesRestartedNodes(boolean clientCloses) {
    RivanneClient client = submitOrder(ports.subList(0, 1), 1_000);
    matchingNodes.forEach(SimulatedNode::killProcess);
    for (SimulatedNode node : matchingNodes) {
      gateways.forEach(gateway -> network.blockNewConnections(gateway.getId(), node.getId()));
      node.restartProcess();
    }
    if (clientCloses) {
      client.close();
    }
    scenario.runFor(Duration.ofSeconds(10));

    network.healPartitions();

    scenario.runFor(Duration.ofSeconds(6));
    assertThat(queryStatus(0)).isEqualTo(clientCloses ? OrderStatus.CANCELLED : OrderStatus.LIVE);
  }

  @Test
  void shouldKeepASubscriberConnectedThatEnablesCancelOnDisconnectLater() {
    List<String> disconnectReasons = new ArrayList<>();
    SessionListener listener =
        new SessionListener() {
          @Override
          public void onDisconnect(String reason) {
            disconnectReasons.add(reason);
          }
        };
    EventLoop loop = scenario.cluster.startClientHost().getEventLoop(0);
    ClientSession session =
        new SessionGroup(loop)
            .openSession(ports, SimulatedCluster.TOKEN, ClientOptions.DEFAULT, listener);
    scenario.waitUntil(session::isLoggedOn);
    session.subscribe(FirmSet.of(1), ReportTopic.ALL_MASK, ReportCursor.OLDEST);

    session.enableCancelOnDisconnect(CancelOnDisconnect.DEFAULT);

    scenario.runFor(Duration.ofSeconds(15));
    assertThat(disconnectReasons).singleElement().asString().contains("logging on again");
  }

  private RivanneClient submitOrder(List<Endpoint.ClientPort> clientPorts, int gracePeriodMs) {
    var setting = new CancelOnDisconnect(Duration.ofMillis(gracePeriodMs), null);
    RivanneClient client =
        scenario.connectClient(clientPorts, ClientOptions.DEFAULT.withCancelOnDisconnect(setting));
    String symbol = client.getReferenceData().getSymbol(0);
    Request order = Request.createLimitOrder(1, "a", symbol, Side.SELL, new BigDecimal(999_999), 1);
    Result result = scenario.awaitResult(client.submitRequest(order));
    assertThat(result.reason()).isEqualTo(Reason.NONE);
    orderId = result.orderId();
    scenario.runFor(Duration.ofSeconds(2));
    return client;
  }

  private OrderStatus queryStatus(int gatewayIndex) {
    RivanneClient observer =
        scenario.connectClient(List.of(ports.get(gatewayIndex)), ClientOptions.DEFAULT);
    return scenario
        .awaitResult(observer.queryOrders(OrderQuery.ofOrderId(1, orderId)))
        .getFirst()
        .status();
  }
}
