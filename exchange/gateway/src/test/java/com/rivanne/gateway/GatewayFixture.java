package com.rivanne.gateway;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.FirmValues;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.shard.ControlsNotice;
import com.rivanne.gateway.context.Authenticator;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * A real gateway between fake nodes on a simulated network. Instrument i is on shard i, which
 * matching node i leads at first. The token "firm-N" acts for firm N, and "bureau" for every firm.
 */
final class GatewayFixture {
  static final int SHARD_COUNT = 2;
  static final int FIRM_COUNT = 10;
  static final int GATEWAY_ID = 4;
  static final FirmSet ALL_FIRMS = FirmSet.ofRange(1, FIRM_COUNT);

  final Simulator simulator;

  final List<FakeShard> shards = List.of(new FakeShard(0), new FakeShard(1));
  final List<FakeMatchingNode> matchingNodes = new ArrayList<>();
  final List<FakeLedgerNode> ledgerNodes = new ArrayList<>();
  SimulatedHost gatewayHost;
  Gateway gateway;
  long settledEpoch;

  private final EventLoop clientLoop;
  final ClusterConfig cluster;
  private final List<Credential> credentials = new ArrayList<>();
  private long lastStreamId;

  GatewayFixture() {
    this(1, 1, GatewayLimits.SMALL);
  }

  GatewayFixture(long seed, int loopCount, GatewayLimits limits) {
    this(seed, loopCount, limits, List.of());
  }

  GatewayFixture(
      long seed, int loopCount, GatewayLimits limits, List<InstrumentConfig> extraInstruments) {
    List<InstrumentConfig> instruments =
        new ArrayList<>(
            List.of(new InstrumentConfig(0, "A", 100, 0), new InstrumentConfig(1, "B", 100, 1)));
    instruments.addAll(extraInstruments);
    simulator = new Simulator(seed);
    simulator.getNetwork().setSocketBufferBytes(4 << 10);
    List<NodeConfig> nodes = new ArrayList<>();
    for (int nodeId = 0; nodeId < GATEWAY_ID; nodeId++) {
      SimulatedHost host = simulator.startNode(nodeId, 1);
      nodes.add(
          new NodeConfig(
              nodeId, "node-" + nodeId, nodeId < SHARD_COUNT ? Role.MATCHING : Role.LEDGER, 1));
      if (nodeId < SHARD_COUNT) {
        matchingNodes.add(new FakeMatchingNode(host, shards));
        matchingNodes.getLast().startLeading(nodeId);
      } else {
        ledgerNodes.add(new FakeLedgerNode(host));
      }
    }
    nodes.add(new NodeConfig(GATEWAY_ID, "gateway", Role.GATEWAY, loopCount));
    cluster =
        new ClusterConfig(
            new UUID(0, seed),
            nodes,
            List.of(List.of(0, 1), List.of(1, 0)),
            instruments,
            FIRM_COUNT,
            500);
    credentials.add(Credential.forToken("bureau", "bureau", ALL_FIRMS));
    for (int firm = 1; firm <= FIRM_COUNT; firm++) {
      credentials.add(Credential.forToken("firm-" + firm, "firm-" + firm, FirmSet.of(firm)));
    }
    startGateway(limits);
    clientLoop = simulator.startClient(1).getEventLoop(0);
    runForMs(50);
  }

  void startGateway(GatewayLimits limits) {
    gatewayHost = simulator.startNode(GATEWAY_ID, cluster.getNode(GATEWAY_ID).eventLoopCount());
    gateway = Gateway.start(gatewayHost, cluster, new Authenticator(credentials), limits);
  }

  void announceControls(int shard, int firmCount, FirmValues maxOrderRates) {
    var listing =
        new ShardListing(
            shard,
            firmCount,
            List.of(cluster.instruments().get(shard)),
            new Listing(firmCount, List.of()));
    matchingNodes
        .get(shard)
        .broadcastMessage(
            new ControlsNotice(shard, shards.get(shard).tenure, listing, maxOrderRates)::send);
  }

  TestClient connectClient() {
    return new TestClient(clientLoop, simulator.getClientPort(GATEWAY_ID));
  }

  /** Returns a client whose logon has been accepted or refused. */
  TestClient logOn(String token) {
    TestClient client = connectClient();
    client.sendLogon(token, ++lastStreamId, 0);
    runUntil(() -> client.loggedOn || client.closed);
    return client;
  }

  void publishReport(int shard, int firm, ReportKind kind) {
    shards.get(shard).appendReport(firm, kind, ClientOrderId.of("passive"));
    flushFeeds();
  }

  /** Seals and settles the open epoch. */
  void settleEpoch() {
    settledEpoch++;
    shards.forEach(shard -> shard.openEpoch++);
    flushFeeds();
    ledgerNodes.forEach(node -> node.settleEpoch(settledEpoch));
  }

  void runEpochs(int epochCount) {
    for (int index = 0; index < epochCount; index++) {
      settleEpoch();
      runForMs(100);
    }
  }

  void runForMs(long durationMs) {
    simulator.runFor(Duration.ofMillis(durationMs));
  }

  void runUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, Duration.ofSeconds(8));
  }

  private void flushFeeds() {
    matchingNodes.stream()
        .filter(node -> !node.host.isPaused())
        .forEach(FakeMatchingNode::flushFeeds);
  }
}
