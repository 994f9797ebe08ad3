package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.testkit.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions that leave a connected majority. The limits are in virtual time. */
@ParameterizedClass
@MethodSource("listSeeds")
class PartitionTest {
  private static final Duration MAX_LATENCY = Duration.ofSeconds(2);
  // Longer than the delay after which leaders and sessions return to their preferred nodes.
  private static final Duration PARTITION_DURATION = Duration.ofSeconds(12);
  private static final Duration ORDER_INTERVAL = Duration.ofMillis(50);
  private static final int SHARD = 0;

  /** The blocked traffic, as seen from the node that is cut off. */
  enum Direction {
    INBOUND,
    OUTBOUND,
    BOTH
  }

  private final Scenario scenario;
  private final SimulatedNetwork network;
  private final List<SimulatedNode> gateways;
  private final OrderStream orders;

  PartitionTest(long seed) {
    scenario = new Scenario(seed);
    network = scenario.run.simulator().getNetwork();
    gateways = scenario.cluster.getNodes(Role.GATEWAY);
    orders = new OrderStream(scenario, gateways.size(), ORDER_INTERVAL);
  }

  /** The workload of seed 2 fills the gateways' queues during a partition. */
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("partition.seedCount", 2));
  }

  @ParameterizedTest
  @EnumSource
  void shouldMoveLeadershipOnceFromLeaderThatNoGatewayReaches(Direction direction) {
    long term = getTerm(SHARD);
    blockTraffic(getLeader(SHARD), gateways, direction);

    assertTradingResumesInTime();
    assertThat(getTerm(SHARD)).isEqualTo(term + 1);
    assertThat(orders.getDisconnectCount()).isZero();
    healAndAudit();
  }

  @Test
  void shouldMoveLeadershipFromLeaderThatOneGatewayDoesNotReach() {
    blockTraffic(getLeader(SHARD), List.of(gateways.getFirst()), Direction.BOTH);

    assertTradingResumesInTime();
    assertThat(orders.getDisconnectCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReplaceShardLeaderWhoseEntriesOrAcknowledgementsStall(boolean acknowledgements) {
    long term = getTerm(SHARD);
    blockEntries(SHARD, acknowledgements);

    assertTradingResumesInTime();
    assertThat(getTerm(SHARD)).isEqualTo(term + 1);
    healAndAudit();
  }

  @Test
  void shouldReplaceLedgerLeaderWhoseEntriesStall() {
    blockEntries(ClusterConfig.LEDGER_GROUP_ID, false);
    scenario.runFor(Duration.ofMillis(200));
    long stalledEpoch = scenario.cluster.getSettledEpoch();

    scenario.runFor(MAX_LATENCY.minusMillis(200));

    assertThat(scenario.cluster.getSettledEpoch()).isGreaterThan(stalledEpoch + 10);
    healAndAudit();
  }

  @ParameterizedTest
  @EnumSource
  void shouldMoveLeadershipOnceFromLedgerLeaderThatNoGatewayReaches(Direction direction) {
    long term = getTerm(ClusterConfig.LEDGER_GROUP_ID);
    blockTraffic(getLeader(ClusterConfig.LEDGER_GROUP_ID), gateways, direction);
    gateways.getFirst().killProcess();
    gateways.getFirst().restartProcess();

    assertThat(scenario.tryLogon(gateways.getFirst(), Duration.ofSeconds(7))).isPresent();
    assertTradingResumesInTime();
    assertThat(getTerm(ClusterConfig.LEDGER_GROUP_ID)).isEqualTo(term + 1);
  }

  @ParameterizedTest
  @EnumSource
  void shouldMoveClientsFromGatewayThatReachesNoShard(Direction direction) {
    blockTraffic(gateways.getFirst(), scenario.cluster.getNodes(Role.MATCHING), direction);

    assertTradingResumesInTime();
    assertThat(acceptsLogon(gateways.getFirst())).isFalse();
    healAndAudit();
    assertThat(acceptsLogon(gateways.getFirst())).isTrue();
  }

  @Test
  void shouldMoveClientsFromGatewayThatReachesNoOtherNode() {
    blockTraffic(gateways.getFirst(), scenario.cluster.getNodes(), Direction.BOTH);

    assertTradingResumesInTime();
    assertThat(orders.getDisconnectCount()).isEqualTo(1);
  }

  @Test
  void shouldMoveClientsFromGatewayThatMissesOneShard() {
    assumeThat(scenario.cluster.getConfig().getShardCount()).isGreaterThan(1);
    int firstId = scenario.cluster.getNodes().size();
    List<Integer> newIds = List.of(firstId, firstId + 1, firstId + 2);
    newIds.forEach(_ -> scenario.cluster.addMatchingNode(1));
    scenario.cluster.placeShard(SHARD, newIds);
    scenario.cluster.getNodes().forEach(node -> node.updateConfig(scenario.cluster.getConfig()));
    scenario.waitUntilUp();
    blockTraffic(gateways.getFirst(), scenario.getMembers(SHARD), Direction.BOTH);

    scenario.runFor(Duration.ofSeconds(5));

    assertThat(orders.getDisconnectCount()).isEqualTo(1);
    assertThat(acceptsLogon(gateways.getFirst())).isFalse();
    orders.clearResults();
    assertTradingResumesInTime();
  }

  @Test
  void shouldLogFixSessionOutOfGatewayThatReachesNoShard() throws IOException {
    try (var initiator = new SimulatedInitiator(scenario.run, scenario.cluster, "A", "RIVANNE")) {
      scenario.waitUntil(initiator.session::isLoggedOn);
      blockTraffic(
          initiator.getGateway(), scenario.cluster.getNodes(Role.MATCHING), Direction.BOTH);

      scenario.runFor(MAX_LATENCY);

      assertThat(initiator.logoutTexts).anyMatch(text -> text.contains("reaches no shard"));
      scenario.waitUntil(initiator.session::isLoggedOn);
    }
  }

  @Test
  void shouldKeepLedgerLeaderAndSessionsDuringOutageOfAllShards() {
    long term = getTerm(ClusterConfig.LEDGER_GROUP_ID);
    List<SimulatedNode> matchingNodes = scenario.cluster.getNodes(Role.MATCHING);

    matchingNodes.forEach(SimulatedNode::killProcess);
    scenario.runFor(PARTITION_DURATION);

    assertThat(orders.getDisconnectCount()).isZero();
    matchingNodes.forEach(SimulatedNode::restartProcess);
    healAndAudit();
    assertThat(getTerm(ClusterConfig.LEDGER_GROUP_ID)).isEqualTo(term);
  }

  @Test
  void shouldReturnSessionToRestartedGatewayAndMoveNoLeader() {
    long term = getTerm(SHARD);
    gateways.getFirst().getHost().cutPower();
    scenario.runFor(PARTITION_DURATION);
    assertThat(orders.getDisconnectCount()).isEqualTo(1);

    gateways.getFirst().restartProcess();
    scenario.runFor(PARTITION_DURATION);
    assertThat(orders.getDisconnectCount()).isEqualTo(2);
    assertThat(getTerm(SHARD)).isEqualTo(term);

    // Only the session that never left is still on the other gateway.
    gateways.getLast().killProcess();
    scenario.runFor(MAX_LATENCY);
    assertThat(orders.getDisconnectCount()).isEqualTo(3);
    orders.assertAllFinalWithin(Duration.ofSeconds(3), 400);
  }

  private void assertTradingResumesInTime() {
    scenario.runFor(PARTITION_DURATION);
    orders.assertAllFinalWithin(MAX_LATENCY, 400);
  }

  private void healAndAudit() {
    network.healPartitions();
    orders.stopSending();
    assertThat(scenario.finishRun().reports())
        .containsExactlyInAnyOrderElementsOf(scenario.liveStream.reports());
  }

  private void blockTraffic(SimulatedNode node, List<SimulatedNode> peers, Direction direction) {
    for (SimulatedNode peer : peers) {
      if (direction != Direction.INBOUND) {
        network.blockTraffic(node.getId(), peer.getId());
      }
      if (direction != Direction.OUTBOUND) {
        network.blockTraffic(peer.getId(), node.getId());
      }
    }
  }

  private void blockEntries(int groupId, boolean acknowledgements) {
    int leaderId = getLeader(groupId).getId();
    for (SimulatedNode member : scenario.getMembers(groupId)) {
      network.blockService(
          acknowledgements ? member.getId() : leaderId,
          acknowledgements ? leaderId : member.getId(),
          ServiceId.RAFT_ENTRIES);
    }
  }

  private boolean acceptsLogon(SimulatedNode gateway) {
    return scenario.tryLogon(gateway, Duration.ofMillis(500)).isPresent();
  }

  private SimulatedNode getLeader(int groupId) {
    return scenario.getMembers(groupId).stream()
        .filter(node -> getStatus(node, groupId).leading())
        .findFirst()
        .orElseThrow();
  }

  private long getTerm(int groupId) {
    return getStatus(getLeader(groupId), groupId).term();
  }

  private static GroupStatus getStatus(SimulatedNode node, int groupId) {
    return node.getLatestGroups().stream()
        .filter(group -> group.groupId() == groupId)
        .findFirst()
        .orElseThrow();
  }
}
