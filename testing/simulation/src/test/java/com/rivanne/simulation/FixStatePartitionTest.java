package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * What any store of FIX sessions must preserve while two of four matching nodes are down. Shard
 * {@code s} is on nodes {@code s} to {@code s + 2}, so two adjacent nodes run two of four shards.
 */
class FixStatePartitionTest extends FixScenario {
  private static final int SHARD_COUNT = 4;
  private static final int STATE_SHARD =
      Math.floorMod(SimulatedCluster.CREDENTIAL.name().hashCode(), SHARD_COUNT);
  // Exceeds the gateway's timeout for a Logon.
  private static final int OUTAGE_SECONDS = 10;

  // A majority of STATE_SHARD, and of neither of the next two shards.
  private final List<SimulatedNode> stateNodes = selectNodePair(STATE_SHARD);
  private final List<SimulatedNode> otherNodes = selectNodePair(STATE_SHARD + 2);

  FixStatePartitionTest() {
    super(
        LongStream.iterate(1, seed -> seed + 1)
            .filter(FixStatePartitionTest::hasFourShardsOnFourNodes)
            .findFirst()
            .orElseThrow());
  }

  @Test
  void shouldCancelAfterLogonWithoutLedgerAndNextTwoShards() {
    submitBuy(STATE_SHARD);
    disconnectBuyer();
    isolateOnly(
        Stream.concat(otherNodes.stream(), cluster.getNodes(Role.LEDGER).stream()).toList());

    buyer.setConnecting(true);
    waitUntil(buyer.session::isLoggedOn);

    assertAnswers(buyer, "35=F|11=b|41=a|54=1|55=SIM" + STATE_SHARD, "150=4|41=a");
    assertThat(buyer.logoutTexts).isEmpty();
  }

  @Test
  void shouldNotLowerSequenceNumberInAlternatingOutages() {
    disconnectBuyer();
    for (List<SimulatedNode> nodes : List.of(stateNodes, otherNodes)) {
      isolateOnly(nodes);
      buyer.setConnecting(true);
      runFor(OUTAGE_SECONDS);
      // The final state is not saved, so the next connection skips the reserved numbers.
      buyer.dropConnection(false);
      runFor(OUTAGE_SECONDS);
      disconnectBuyer();
    }

    reconnectAfterOutage();

    assertThat(buyer.logonSequences).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void shouldNotLoseRequestedReportInAlternatingOutages() throws Exception {
    int reportSequence = buyer.session.getExpectedTargetNum();
    submitBuy((STATE_SHARD + 1) % SHARD_COUNT);
    disconnectBuyer();
    String executionId = getField(buyer.received.removeLast(), 17);
    buyer.session.setNextTargetMsgSeqNum(reportSequence);

    // The first connection answers the ResendRequest with a gap fill, but cannot read the report.
    for (List<SimulatedNode> nodes : List.of(otherNodes, stateNodes)) {
      isolateOnly(nodes);
      buyer.setConnecting(true);
      runFor(OUTAGE_SECONDS);
      disconnectBuyer();
      assertThat(buyer.session.getExpectedTargetNum()).isGreaterThan(reportSequence);
    }
    reconnectAfterOutage();

    assertMessages(buyer.received, "97=Y|17=" + executionId);
  }

  @Test
  void shouldAcceptOneOfTwoLogonsAcrossPartition() {
    disconnectBuyer();
    List<SimulatedNode> gateways = cluster.getNodes(Role.GATEWAY);
    partitionCluster(List.of(gateways.getFirst(), stateNodes.getFirst(), stateNodes.getLast()));
    runFor(3);

    List<SimulatedInitiator> engines =
        gateways.stream()
            .map(
                gateway -> {
                  var engine = createInitiator("BUYER", "RIVANNE", Map.of(7001, "1"));
                  engine.gateways = List.of(gateway);
                  return engine;
                })
            .toList();
    runFor(2 * OUTAGE_SECONDS);

    assertThat(engines).filteredOn(engine -> engine.session.isLoggedOn()).hasSize(1);
  }

  private void submitBuy(int shard) {
    assertAnswers(buyer, "35=D|11=a|54=1|40=2|44=10|38=10|55=SIM" + shard, "150=0");
  }

  /** Ends any earlier outage, and lets the replicas catch up before the next one starts. */
  private void isolateOnly(List<SimulatedNode> nodes) {
    run.simulator().getNetwork().healPartitions();
    runFor(OUTAGE_SECONDS);
    nodes.forEach(node -> run.simulator().getNetwork().isolateHost(node.getId()));
    runFor(3);
  }

  private void partitionCluster(List<SimulatedNode> side) {
    for (SimulatedNode other : cluster.getNodes()) {
      if (!side.contains(other)) {
        side.forEach(
            node -> run.simulator().getNetwork().partitionHosts(node.getId(), other.getId()));
      }
    }
  }

  private void reconnectAfterOutage() {
    isolateOnly(List.of());
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLoggedOn);
    runFor(3);
  }

  private List<SimulatedNode> selectNodePair(int firstIndex) {
    return IntStream.range(firstIndex, firstIndex + 2)
        .mapToObj(index -> cluster.getNodes().get(index % SHARD_COUNT))
        .toList();
  }

  private static boolean hasFourShardsOnFourNodes(long seed) {
    var cluster = new SimulatedCluster(createRun(seed));
    return cluster.getConfig().getShardCount() == 4 && cluster.getNodes(Role.MATCHING).size() == 4;
  }
}
