package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.shard.FeedUpdate;
import com.rivanne.cluster.shard.LeadershipNotice;
import com.rivanne.cluster.shard.QueryRequest;
import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteWriter;
import com.rivanne.node.clock.ClusterClock;
import com.rivanne.node.matching.RecordingGateway.Reply;
import com.rivanne.node.matching.RecordingGateway.Reports;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.Query;
import com.rivanne.replication.StateMachine;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.transport.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;

/** A simulated matching role that leads one shard, and the links of its gateways. */
abstract class MatchingRoleFixture {
  static final ClusterConfig CLUSTER =
      new ClusterConfig(
          new UUID(1, 2),
          List.of(
              new NodeConfig(0, "matching", Role.MATCHING, 1),
              new NodeConfig(1, "gateway", Role.GATEWAY, 1),
              new NodeConfig(2, "ledger", Role.LEDGER, 1)),
          List.of(List.of(0)),
          List.of(new InstrumentConfig(0, "A", 1, 0)),
          2,
          1000);
  static final ReportSelection FIRM_1 = new ReportSelection(FirmSet.of(1), FirmSet.of(1));

  final Simulator simulator = new Simulator(1);
  final SimulatedHost matchingHost = simulator.startNode(0, getLoopCount());
  final SimulatedHost gatewayHost = simulator.startNode(1, 1);
  final ScriptedReplica replica = new ScriptedReplica(matchingHost);
  MatchingRole role;
  StateMachine machine;
  RecordingGateway gateway;

  /** Returns the number of the matching node's event loops, of which the first has the shard. */
  int getLoopCount() {
    return 1;
  }

  @BeforeEach
  void startLeader() {
    runOnHost(
        matchingHost,
        () -> {
          role =
              new MatchingRole(
                  matchingHost,
                  0,
                  CLUSTER,
                  CLUSTER.getNode(0),
                  MatchingConfig.SMALL,
                  new OperatorServices(matchingHost, CLUSTER.getShardCount()),
                  new ClusterClock(matchingHost.getEventLoop(0), 0),
                  new StartupHeapGuard(matchingHost, List.of(0), MatchingConfig.SMALL));
          machine = role.restoreMachine(replica, new MemoryDisk(1).getRoot(), null);
          machine.onStart();
        });
    gateway = openLink(gatewayHost);
  }

  static List<Long> listIds(long firstId, long lastId) {
    return LongStream.rangeClosed(firstId, lastId).boxed().toList();
  }

  static void assertCoversOrders(List<Reports> frames, int orderCount) {
    long cursor = 0;
    for (Reports frame : frames) {
      assertThat(frame.afterSequence()).isEqualTo(cursor);
      assertThat(frame.clientOrderIds()).hasSizeLessThan(orderCount);
      cursor = frame.throughSequence();
    }
    assertThat(frames)
        .flatMap(Reports::clientOrderIds)
        .isEqualTo(LongStream.rangeClosed(1, orderCount).boxed().toList());
  }

  static long getTenure(long term) {
    return LeadershipNotice.getNextTenure(term, 0);
  }

  static Reply createAcceptance(long term, long batchNumber) {
    return new Reply(getTenure(term), batchNumber, List.of(Reason.NONE));
  }

  /** Encodes resting orders whose client order IDs are also their stream sequences. */
  static ByteWriter encodeOrders(int firm, long... ids) {
    return encodeStream(firm, firm, ids);
  }

  static ByteWriter encodeStream(long streamId, int firm, long... ids) {
    ByteWriter records = new ByteWriter();
    RequestRecord record = new RequestRecord();
    for (long id : ids) {
      record
          .getRequest()
          .setFirm(firm)
          .setPrice(100)
          .setQuantity(1)
          .getClientOrderId()
          .setNumber(id);
      record.setStreamPosition(streamId, id, false).writeTo(records);
    }
    return records;
  }

  void sendBatch(RecordingGateway sender, long term, long batchNumber, int firm, long... ids) {
    ByteWriter records = encodeOrders(firm, ids);
    runOnHost(
        gatewayHost,
        () ->
            RequestBatch.send(
                sender.connection, 0, getTenure(term), batchNumber, 0, ids.length, records));
  }

  void sendQueries(int queryCount) {
    QueryRequest request =
        new QueryRequest(0, new Query(1, 1, 0, OrderIds.NONE, ClientOrderId.of(10)));
    runOnHost(
        gatewayHost,
        () -> {
          for (int index = 0; index < queryCount; index++) {
            request.send(gateway.connection);
          }
        });
  }

  void selectFirm1() {
    runOnHost(
        gatewayHost,
        () -> new FeedUpdate(1, FIRM_1, ReportSelection.EMPTY).send(gateway.connection));
  }

  RecordingGateway openLink(SimulatedHost host) {
    RecordingGateway link = new RecordingGateway();
    Endpoint endpoint = CLUSTER.getEndpoint(0, 0, ServiceId.SHARD);
    runOnHost(host, () -> link.connection = host.getEventLoop(0).connect(endpoint, link));
    return link;
  }

  void changeLeadership(long term, boolean leading) {
    replica.term = term;
    replica.leading = leading;
    runOnHost(matchingHost, machine::onLeadershipChange);
  }

  void commitEntries() {
    for (int attempt = 0; attempt < 10_000 && !replica.unappliedEntries.isEmpty(); attempt++) {
      runOnHost(matchingHost, () -> replica.applyEntries(machine));
    }
    assertThat(replica.unappliedEntries).isEmpty();
  }

  /** Runs {@code action} on the host's loop, and then delivers everything that it causes. */
  void runOnHost(SimulatedHost host, Runnable action) {
    host.getEventLoop(0).execute(action);
    simulator.runFor(Duration.ofMillis(200));
  }
}
