package com.rivanne.node.ledger;

import static com.rivanne.node.ledger.SettlementCluster.LEDGER_NODES;
import static com.rivanne.node.ledger.SettlementCluster.NODE_COUNT;
import static com.rivanne.node.ledger.SettlementCluster.SHARD_NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.ledger.CalendarRequest;
import com.rivanne.cluster.ledger.CalendarResponse;
import com.rivanne.replication.ReplicationConfig;
import com.rivanne.settlement.DivergenceException;
import com.rivanne.storage.wal.WalConfig;
import com.rivanne.transport.WorkerKind;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettlementFaultTest {
  private static final List<Integer> FIRST_SHARD_NODES = SHARD_NODES.getFirst();
  private static final int JOINING_NODE = SHARD_NODES.getLast().getLast();
  // With the default snapshotLogBytes, a follower does not skip its backlog by a download.
  private static final ReplicationConfig RARE_SNAPSHOTS =
      new ReplicationConfig(
          new WalConfig(1 << 20, 128 << 20),
          ReplicationConfig.DEFAULT.snapshotLogBytes(),
          64 << 10,
          0,
          false);

  @Property(seed = "1", tries = 10, shrinking = ShrinkingMode.OFF)
  void shouldSettleEveryFillOnceWhenLeadersDieInMidEpoch(@ForAll long seed) {
    SettlementCluster cluster = new SettlementCluster(seed);
    RandomGenerator random = cluster.simulator.createRandom();
    // With these delays, some step of settlement is in progress at most instants.
    cluster.simulator.getNetwork().setDelay(Duration.ofMillis(1), Duration.ofMillis(15));
    for (int round = 0; round < 6; round++) {
      List<Integer> group = round % 2 == 0 ? LEDGER_NODES : SHARD_NODES.get(random.nextInt(2));
      int leaderId = cluster.awaitLeader(group);
      cluster.runForMillis(random.nextInt(300));
      cluster.killNode(leaderId);
      cluster.runForMillis(random.nextInt(500));
      cluster.startNode(leaderId);
    }

    cluster.assertEveryFillSettledOnce();
  }

  @Test
  void shouldKeepOtherShardOpenAndCatchUpAfterTwoSecondOutage() {
    SettlementCluster cluster = new SettlementCluster(1);
    FIRST_SHARD_NODES.forEach(nodeId -> cluster.getHost(nodeId).pauseProcess());
    long fillCount = cluster.awaitLeaderEpochs(1).getFillCount();
    cluster.runForMillis(2000);
    assertThat(cluster.awaitLeaderEpochs(1).getFillCount() - fillCount).isGreaterThan(95);

    FIRST_SHARD_NODES.forEach(nodeId -> cluster.getHost(nodeId).resumeProcess());
    cluster.runForMillis(500);

    cluster.assertNormalPace();
    cluster.assertEveryFillSettledOnce();
  }

  @Test
  void shouldCloseWindowTenSecondsAfterLedgerStopsAndReopenIt() {
    SettlementCluster cluster = new SettlementCluster(1);
    LEDGER_NODES.forEach(cluster::killNode);
    cluster.runForMillis(9500);
    assertThat(cluster.awaitLeaderEpochs(0).isWindowFull()).isFalse();
    cluster.runForMillis(500);
    assertThat(cluster.awaitLeaderEpochs(0).isWindowFull()).isTrue();

    LEDGER_NODES.forEach(cluster::startNode);

    assertRecovery(cluster);
  }

  @Test
  void shouldReopenFullWindowAfterLongShardOutageAndFullRestart() {
    SettlementCluster cluster = new SettlementCluster(1);
    FIRST_SHARD_NODES.forEach(cluster::killNode);
    cluster.runForMillis(30_000);
    assertThat(cluster.awaitLeaderEpochs(1).isWindowFull()).isTrue();

    LEDGER_NODES.forEach(cluster::killNode);
    SHARD_NODES.get(1).forEach(cluster::killNode);
    IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);

    assertRecovery(cluster);
  }

  @Test
  void shouldCloseWindowOfShardThatRestartsWithoutLedger() {
    SettlementCluster cluster = new SettlementCluster(1);
    IntStream.range(0, NODE_COUNT).forEach(cluster::killNode);
    FIRST_SHARD_NODES.forEach(cluster::startNode);

    cluster.runForMillis(12_000);

    assertThat(cluster.awaitLeaderEpochs(0).isWindowFull()).isTrue();
  }

  @Test
  void shouldKeepSettlingWhenShardLeaderIsCutOffFromLedgerOnly() {
    SettlementCluster cluster = new SettlementCluster(1);
    int leaderId = cluster.awaitLeader(FIRST_SHARD_NODES);
    LEDGER_NODES.forEach(nodeId -> cluster.simulator.getNetwork().partitionHosts(nodeId, leaderId));

    cluster.runForMillis(12_000);

    assertThat(cluster.awaitLeader(FIRST_SHARD_NODES)).isEqualTo(leaderId);
    cluster.assertNormalPace();
    cluster.assertEveryFillSettledOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldKeepSettlingWhileTheLedgerReachesOneReplica(int replicaIndex) {
    SettlementCluster cluster = new SettlementCluster(1);
    cutOffLedgerExceptFrom(cluster, FIRST_SHARD_NODES.get(replicaIndex));

    cluster.runForMillis(12_000);
    int leaderId = cluster.awaitLeader(LEDGER_NODES);
    cluster.killNode(leaderId);
    cluster.startNode(leaderId);

    assertRecovery(cluster);
  }

  @Test
  void shouldNotSettleTheFillsOfADivergedReplicaThatRelaysTheOthersReports() {
    SettlementCluster cluster = new SettlementCluster(1);
    int nodeId = FIRST_SHARD_NODES.getLast();
    cutOffLedgerExceptFrom(cluster, nodeId);
    cluster.runForMillis(3000);

    cluster.getEpochs(nodeId).addFill(0, 1, 2, 100, 5);
    long divergedEpoch = cluster.getEpochs(nodeId).getOpenEpoch();
    cluster.runForMillis(3000);

    assertThat(cluster.getSettledEpoch()).isEqualTo(divergedEpoch - 1);
  }

  @Test
  void shouldHandOverUntilLedgerLeaderReachesEveryShard() {
    SettlementCluster cluster = new SettlementCluster(1);
    for (int ledgerId : LEDGER_NODES.subList(0, 2)) {
      FIRST_SHARD_NODES.forEach(id -> cluster.simulator.getNetwork().partitionHosts(ledgerId, id));
    }

    cluster.runForMillis(8000);

    for (int second = 0; second < 5; second++) {
      cluster.assertNormalPace();
    }
    cluster.assertEveryFillSettledOnce();
  }

  @Test
  void shouldHandOverIfLedgerLeaderNeedsAReplicaThatAppliesNoSeals() {
    SettlementCluster cluster = new SettlementCluster(1);
    var network = cluster.simulator.getNetwork();
    FIRST_SHARD_NODES
        .subList(0, 2)
        .forEach(id -> network.partitionHosts(id, FIRST_SHARD_NODES.getLast()));
    network.partitionHosts(cluster.awaitLeader(LEDGER_NODES), FIRST_SHARD_NODES.get(1));

    cluster.runForMillis(8000);

    cluster.assertNormalPace();
    cluster.assertEveryFillSettledOnce();
  }

  @Test
  void shouldSettleOnAMajorityOfTheVotersWhileAJoiningReplicaIsDown() {
    SettlementCluster cluster = new SettlementCluster(1);
    cluster.killNode(JOINING_NODE);
    cluster.placeFirstShard(
        1, List.of(5, 6, 7, JOINING_NODE), IntStream.range(0, NODE_COUNT).boxed().toList());
    cluster.killNode(6);

    assertRecovery(cluster);
  }

  @Test
  void shouldNotSettleOnOneOfThreeVotersWhenOneReplicaIsConfigured() {
    SettlementCluster cluster = new SettlementCluster(1);
    cluster.placeFirstShard(1, List.of(5), LEDGER_NODES);
    cluster.runForMillis(500);

    cluster.getEpochs(cluster.awaitLeader(FIRST_SHARD_NODES)).addFill(0, 1, 2, 100, 5);

    assertRecovery(cluster);
  }

  @Test
  void shouldNotSettleOnAFormerSoleVoterWhoseStatusIsOutdated() {
    SettlementCluster cluster = new SettlementCluster(1);
    List<Integer> allNodes = IntStream.range(0, NODE_COUNT).boxed().toList();
    cluster.placeFirstShard(1, List.of(5), allNodes);
    cluster.runUntil(() -> cluster.getVoterIds(5).equals(List.of(5)));
    cluster.runForMillis(500);
    // Node 5 answers no cut with a status, but reports the seals of the cuts that its peers relay.
    LEDGER_NODES.forEach(nodeId -> cluster.simulator.getNetwork().blockTraffic(nodeId, 5));
    cluster.placeFirstShard(2, FIRST_SHARD_NODES, allNodes);
    cluster.runUntil(() -> cluster.getVoterIds(5).size() == 3);
    cluster.runForMillis(500);

    cluster.getEpochs(5).addFill(0, 1, 2, 100, 5);
    cluster.runForMillis(500);
    cluster.simulator.getNetwork().healPartitions();

    assertRecovery(cluster);
  }

  @Test
  void shouldSettleUnderANewLedgerLeaderWhileTheOnlyFollowerInstallsASnapshot() {
    SettlementCluster cluster = new SettlementCluster(1);
    cluster.killNode(6);
    cluster.runForMillis(20_000);
    int ledgerLeaderId = cluster.awaitLeader(LEDGER_NODES);

    cluster.startNode(6);
    long staleEpoch = cluster.getSettledEpoch() - 150;
    cluster.runUntil(() -> cluster.getSealedEpoch(6) > staleEpoch);
    cluster.killNode(ledgerLeaderId);
    cluster.runForMillis(100);
    cluster.killNode(7);
    cluster.runForMillis(2000);
    cluster.startNode(ledgerLeaderId);

    assertRecovery(cluster);
  }

  @Test
  void shouldKeepOtherShardsOpenWhileTheOnlyFollowerAppliesSlowly() {
    SettlementCluster cluster = new SettlementCluster(1, RARE_SNAPSHOTS);
    cluster.setFillEntryBytes(32 << 10);
    cluster.killNode(7);
    int followerId = cluster.awaitLeader(List.of(5, 6)) == 5 ? 6 : 5;
    long fillCount = cluster.awaitLeaderEpochs(0).getFillCount();

    // A fifth of the offered rate.
    cluster.setApplyDuration(followerId, Duration.ofMillis(100));

    for (int step = 0; step < 300; step++) {
      cluster.runForMillis(100);
      assertThat(cluster.awaitLeaderEpochs(1).isWindowFull()).isFalse();
    }
    assertThat(cluster.awaitLeaderEpochs(0).getFillCount() - fillCount).isGreaterThan(270);
    cluster.setApplyDuration(followerId, Duration.ZERO);
    assertRecovery(cluster);
  }

  @Test
  void shouldNotSlowALeaderForAMinorityThatAppliesSlowly() {
    SettlementCluster cluster = new SettlementCluster(1, RARE_SNAPSHOTS);
    cluster.setFillEntryBytes(32 << 10);
    int followerId = cluster.awaitLeader(FIRST_SHARD_NODES) == 5 ? 6 : 5;
    long fillCount = cluster.awaitLeaderEpochs(0).getFillCount();

    cluster.setApplyDuration(followerId, Duration.ofMillis(100));
    cluster.runForMillis(6000);

    assertThat(cluster.awaitLeaderEpochs(0).getFillCount() - fillCount).isGreaterThan(295);
    cluster.assertNormalPace();
  }

  @Test
  void shouldFetchFromAnotherReplicaWhenExportStalls() {
    SettlementCluster cluster = new SettlementCluster(1);
    cluster.getHost(cluster.awaitLeader(FIRST_SHARD_NODES)).stallWorkers(WorkerKind.DEDICATED);

    cluster.runForMillis(3000);

    cluster.assertEveryFillSettledOnce();
  }

  @Test
  void shouldServeAllEpochsFromLedgerReplicaThatReturnedEmpty() {
    SettlementCluster cluster = new SettlementCluster(1);
    cluster.runForMillis(10_000);
    cluster.killNode(2);
    cluster.getDisk(2).wipeFiles();
    cluster.startNode(2);

    assertRecovery(cluster);
  }

  @Test
  void shouldResumeApplyingAfterEpochStoreStalls() {
    SettlementCluster cluster = new SettlementCluster(1);
    cluster.getHost(2).stallWorkers(WorkerKind.BACKGROUND);
    cluster.runForMillis(3000);
    cluster.getHost(2).resumeWorkers();

    assertRecovery(cluster);
  }

  @Test
  void shouldSettleNoEpochOnWhichNoMajorityAgrees() {
    SettlementCluster cluster = new SettlementCluster(1);
    cluster.getEpochs(FIRST_SHARD_NODES.getFirst()).addFill(0, 1, 2, 100, 5);
    cluster.getEpochs(FIRST_SHARD_NODES.getLast()).addFill(0, 1, 2, 100, 6);
    long divergedEpoch = cluster.awaitLeaderEpochs(0).getOpenEpoch();

    cluster.runForMillis(3000);

    assertThat(cluster.getSettledEpoch()).isLessThan(divergedEpoch);
  }

  @Test
  void shouldHaltLedgerThatLostSettledEpochs() {
    SettlementCluster cluster = new SettlementCluster(1);
    LEDGER_NODES.forEach(cluster::killNode);
    LEDGER_NODES.forEach(cluster::startOnNewDisk);

    assertHalt(cluster, "the ledger has lost committed state");
  }

  @Test
  void shouldHaltShardThatLostSealedEpochs() {
    SettlementCluster cluster = new SettlementCluster(1);
    FIRST_SHARD_NODES.forEach(cluster::killNode);
    FIRST_SHARD_NODES.forEach(cluster::startOnNewDisk);

    assertHalt(cluster, "shard 0 has lost committed state");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldSettleOnlyTheFillsOfTheMajorityIfOneReplicaDiverges(int replicaIndex) {
    SettlementCluster cluster = new SettlementCluster(1);
    int nodeId = FIRST_SHARD_NODES.get(replicaIndex);

    cluster.getEpochs(nodeId).addFill(0, 1, 2, 100, 5);
    cluster.runForMillis(3000);

    assertThat(cluster.awaitLeader(FIRST_SHARD_NODES)).isNotEqualTo(nodeId);
    cluster.assertNormalPace();
    cluster.assertEveryFillSettledOnce();
  }

  @Test
  void shouldShowCommittedDayCloseWhileSettlementIsStalled() {
    SettlementCluster cluster = new SettlementCluster(1);
    FIRST_SHARD_NODES.forEach(cluster::killNode);
    cluster.runForMillis(5000);
    int leaderId = cluster.awaitLeader(LEDGER_NODES);
    cluster.awaitResponse(
        leaderId, new CalendarRequest(1, new DayCommand(DayCommand.Type.CLOSE, 1, 0)));
    cluster.runForMillis(1000);

    var response = (CalendarResponse) cluster.awaitResponse(leaderId, new CalendarRequest(2, null));

    assertThat(response.calendar().isClosing()).isTrue();
  }

  private static void cutOffLedgerExceptFrom(SettlementCluster cluster, int reachedId) {
    for (int ledgerId : LEDGER_NODES) {
      FIRST_SHARD_NODES.stream()
          .filter(nodeId -> nodeId != reachedId)
          .forEach(nodeId -> cluster.simulator.getNetwork().partitionHosts(ledgerId, nodeId));
    }
  }

  private static void assertRecovery(SettlementCluster cluster) {
    cluster.runForMillis(4000);
    assertThat(cluster.awaitLeaderEpochs(0).isWindowFull()).isFalse();
    assertThat(cluster.awaitLeaderEpochs(1).isWindowFull()).isFalse();
    cluster.assertNormalPace();
    cluster.assertEveryFillSettledOnce();
  }

  private static void assertHalt(SettlementCluster cluster, String expectedMessage) {
    assertThatThrownBy(() -> cluster.runForMillis(3000))
        .rootCause()
        .isInstanceOf(DivergenceException.class)
        .hasMessageContaining(expectedMessage);
  }
}
