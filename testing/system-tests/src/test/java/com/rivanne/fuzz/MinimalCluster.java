package com.rivanne.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.Request;
import com.rivanne.client.RivanneClient;
import com.rivanne.client.SessionGroup;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.fix.venue.SharedLimits;
import com.rivanne.fix.venue.Venue;
import com.rivanne.gateway.Gateway;
import com.rivanne.node.Node;
import com.rivanne.node.NodeSettings;
import com.rivanne.operator.OperatorSession;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Side;
import com.rivanne.storage.Directory;
import com.rivanne.testkit.Simulator;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * One simulated node of each role, running production code. An exception on any of them fails the
 * test.
 */
final class MinimalCluster {
  static final int MATCHING_ID = 0;
  static final int LEDGER_ID = 1;
  static final String FIRST_FIRM_TOKEN = "first";
  private static final String SECOND_FIRM_TOKEN = "too long for a fuzzer to guess";
  private static final int GATEWAY_ID = 2;
  private static final int SPARE_GATEWAY_ID = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final ClusterConfig CONFIG =
      new ClusterConfig(
          new UUID(0, 1),
          List.of(
              new NodeConfig(MATCHING_ID, "matching", Role.MATCHING, 1),
              new NodeConfig(LEDGER_ID, "ledger", Role.LEDGER, 1),
              new NodeConfig(GATEWAY_ID, "gateway", Role.GATEWAY, 1),
              new NodeConfig(SPARE_GATEWAY_ID, "spare", Role.GATEWAY, 1)),
          List.of(List.of(MATCHING_ID)),
          List.of(SampleOrders.INSTRUMENT),
          2,
          100);

  private final Simulator simulator = new Simulator(1);
  private final EventLoop clientLoop = simulator.startClient(1).getEventLoop(0);
  private final RivanneClient client;
  private final Gateway gateway;

  /** Starts the nodes, and rests an order of firm 2. */
  MinimalCluster() {
    List<Credential> credentials =
        List.of(
            Credential.forToken("first", FIRST_FIRM_TOKEN, FirmSet.of(1)),
            Credential.forToken("second", SECOND_FIRM_TOKEN, FirmSet.of(2)));
    for (int nodeId : List.of(MATCHING_ID, LEDGER_ID)) {
      Directory directory = new MemoryDisk(nodeId).getRoot();
      Node.formatDataDirectory(directory, CONFIG, nodeId, NodeSettings.SMALL);
      Node.startReplicas(
          simulator.startNode(nodeId, 1),
          CONFIG,
          nodeId,
          directory,
          credentials,
          NodeSettings.SMALL);
    }
    gateway = Node.startGateway(simulator.startNode(GATEWAY_ID, 1), CONFIG, NodeSettings.SMALL);
    client = logOn(SECOND_FIRM_TOKEN);
    assertOrderDecided("before the input");
  }

  RivanneClient logOn(String token) {
    return awaitValue(
        RivanneClient.connect(
            clientLoop,
            List.of(simulator.getClientPort(GATEWAY_ID)),
            token,
            ClientOptions.DEFAULT.withRetryRefusals(true)));
  }

  Gateway getGateway() {
    return gateway;
  }

  Venue createFixVenue() {
    return new Venue(
        clientLoop,
        new SessionGroup(clientLoop),
        simulator.getClientPort(GATEWAY_ID),
        gateway::getLatestTradingDay,
        new SharedLimits(16 << 20),
        "USD");
  }

  OperatorSession createOperatorSession() {
    return new OperatorSession(CONFIG, clientLoop);
  }

  void runFor(Duration duration) {
    simulator.runFor(duration);
  }

  Connection connectClient(ConnectionHandler handler) {
    return clientLoop.connect(simulator.getClientPort(GATEWAY_ID), handler);
  }

  Connection connectOperator(int nodeId, int serviceId) {
    return clientLoop.connect(new Endpoint.Service(nodeId, 0, serviceId), (_, _) -> {});
  }

  Connection connectSpareGateway() {
    return simulator
        .startNode(SPARE_GATEWAY_ID, 1)
        .getEventLoop(0)
        .connect(new Endpoint.Service(MATCHING_ID, 0, ServiceId.SHARD), (_, _) -> {});
  }

  /** Lets the input take effect and settle, and checks that firm 2 can still trade. */
  void assertStillServing() {
    simulator.runFor(Duration.ofMillis(150));
    assertOrderDecided("after the input");
  }

  private void assertOrderDecided(String clientOrderId) {
    Request order =
        Request.createLimitOrder(
            2,
            clientOrderId,
            SampleOrders.INSTRUMENT.symbol(),
            Side.SELL,
            new BigDecimal("0.01"),
            2);
    assertThat(awaitValue(client.submitRequest(order)).isFinal()).isTrue();
  }

  <T> T awaitValue(CompletableFuture<T> future) {
    simulator.runUntil(future::isDone, TIMEOUT);
    return future.join();
  }
}
