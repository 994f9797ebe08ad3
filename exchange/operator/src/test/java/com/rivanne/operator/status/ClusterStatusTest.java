package com.rivanne.operator.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.cluster.status.GroupStatus.Phase;
import com.rivanne.cluster.status.NodeStatus;
import com.rivanne.clustertestkit.NodeStatusBuilder;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.replicationapi.Compatibility;
import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.transport.Connection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  private static final long SETTLED_EPOCH = 50;
  private static final long OPEN_EPOCH = 51;
  private static final Compatibility COMPATIBLE = new Compatibility(2, 2, 0, List.of());
  private static final ClusterConfig CONFIG =
      new ClusterConfig(
          new UUID(0, 0),
          List.of(
              new NodeConfig(0, "a", Role.MATCHING, 1),
              new NodeConfig(1, "b", Role.MATCHING, 1),
              new NodeConfig(2, "c", Role.MATCHING, 1),
              new NodeConfig(3, "d", Role.MATCHING, 1),
              new NodeConfig(4, "ledger", Role.LEDGER, 1)),
          List.of(List.of(0, 1, 2), List.of(3), List.of(3)),
          List.of(),
          1,
          500);

  private final Map<Integer, NodeStatus> answersByNodeId = new HashMap<>();
  private long uptimeMs = 60_000;
  private boolean downloadExceedsSpace;
  private String zoneRulesVersion = "";

  @BeforeEach
  void setHealthyAnswers() {
    setAnswer(0, createServing(0, true, 1, OPEN_EPOCH));
    setAnswer(1, createServing(0, false, 1, OPEN_EPOCH));
    setAnswer(2, createServing(0, false, 1, OPEN_EPOCH));
    setAnswer(3, createServing(1, true, 1, OPEN_EPOCH), createServing(2, true, 1, OPEN_EPOCH));
    setAnswer(4, createServing(ClusterConfig.LEDGER_GROUP_ID, true, 1, SETTLED_EPOCH));
  }

  @Test
  void shouldReportNoProblemInHealthyCluster() {
    assertThat(createStatus().describeProblems()).isEmpty();
    assertThat(createStatus().getSettledEpoch()).isEqualTo(SETTLED_EPOCH);
  }

  @Test
  void shouldFirstNameTheNodesOfAnIncompatibleRelease() {
    var report = new NodeReport(CONFIG.getNode(1), null, "b: " + Connection.INCOMPATIBLE_RELEASE);

    assertThat(new ClusterStatus(CONFIG, List.of(report)).describeProblems().getFirst())
        .startsWith("the release of b cannot run together with this one");
    answersByNodeId.remove(1);
    assertThat(createStatus().findReleaseConflict()).isEmpty();
  }

  @Test
  void shouldNameNodesWithDifferentTimeZoneRules() {
    zoneRulesVersion = "2026a";
    setHealthyAnswers();
    assertThat(createStatus().describeAllProblems()).isEmpty();

    zoneRulesVersion = "";
    setAnswer(0, createServing(0, true, 1, OPEN_EPOCH));
    zoneRulesVersion = "2026b";
    setAnswer(4, createServing(ClusterConfig.LEDGER_GROUP_ID, true, 1, SETTLED_EPOCH));

    assertThat(createStatus().describeAllProblems())
        .singleElement()
        .asString()
        .contains("different time zone rules (2026a on b, c, d; 2026b on ledger)");
  }

  @Test
  void shouldNameDiskSpaceIfADownloadDoesNotFit() {
    downloadExceedsSpace = true;
    setAnswer(2, createRestarted(false));

    assertThat(createStatus().describeProblems())
        .singleElement()
        .asString()
        .startsWith("c is recovering")
        .contains("a snapshot download needs more disk space");
  }

  @Test
  void shouldIgnoreLeaderOfEarlierTerm() {
    setAnswer(1, createServing(0, true, 2, OPEN_EPOCH));
    assertThat(createStatus().getShards().getFirst().findLeader()).contains(CONFIG.getNode(1));
  }

  @Test
  void shouldNameShardsThatBlockSettlement() {
    answersByNodeId.remove(3);
    setAnswer(0, createServing(0, true, 1, SETTLED_EPOCH + 40));
    assertThat(createStatus().describeProblems())
        .containsExactly(
            "no leader for shards 1-2: no majority of replicas is running with its data; start d",
            "no status from d: refused",
            "settlement trails matching by 40 epochs and waits for shards 1-2");
  }

  @Test
  void shouldReportStalledSettlementWithoutAnyShardLeader() {
    List.of(0, 1, 3).forEach(answersByNodeId::remove);
    ClusterStatus status = createStatus();

    assertThat(status.findLagEpochs()).isNull();
    assertThat(status.isSettlementStalled()).isTrue();
    assertThat(status.getBlockingShards()).containsExactly(0, 1, 2);
    assertThat(status.describeProblems())
        .contains("settlement has stalled and waits for shards 0-2");
  }

  @Test
  void shouldTakeTheLagFromShardLeadersWhileNoLedgerReplicaAnswers() {
    answersByNodeId.remove(4);
    ClusterStatus status = createStatus();

    assertThat(status.findLagEpochs()).isEqualTo(OPEN_EPOCH - SETTLED_EPOCH);
    assertThat(status.isSettlementStalled()).isTrue();
    assertThat(status.getBlockingShards()).isEmpty();
  }

  @Test
  void shouldSuggestTrustForRestartedReplica() {
    answersByNodeId.remove(0);
    setAnswer(1, createRestarted(false));
    assertThat(createStatus().describeProblems())
        .anyMatch(line -> line.startsWith("b is recovering") && line.endsWith("hear from a"))
        .anyMatch(line -> line.contains("start a, or run 'rivanne trust b'"));
  }

  @Test
  void shouldSuggestTrustForASoleVoterThatAwaitsADeadNodeOutsideItsGroup() {
    setAnswer(3, createRestarted(1, false), createServing(2, true, 1, OPEN_EPOCH));
    assertThat(createStatus().describeProblems().getFirst()).contains("check the network");

    answersByNodeId.put(0, createStartingNode());
    assertThat(createStatus().describeProblems())
        .contains("no leader for shard 1: wait for the startup of a");

    answersByNodeId.remove(0);
    assertThat(createStatus().describeProblems())
        .anyMatch(line -> line.contains("start a, or run 'rivanne trust d'"));
  }

  @Test
  void shouldSuggestNoRemedyForAReplicaThatIsStarting() {
    answersByNodeId.put(0, createStartingNode());
    setAnswer(1, createRestarted(false));

    assertThat(createStatus().describeProblems().getFirst())
        .isEqualTo("no leader for shard 0: wait for the startup of a");
  }

  @Test
  void shouldListOnlyTheStartingNodesThatNeedNoOtherNode() {
    answersByNodeId.put(0, createStartingNode());
    answersByNodeId.remove(1);
    answersByNodeId.put(3, createStartingNode());
    answersByNodeId.put(4, createStartingNode());
    ClusterStatus status = createStatus();

    assertThat(CONFIG.nodes().stream().filter(status::isStarting))
        .extracting(NodeConfig::name)
        .containsExactly("a", "d", "ledger");
    assertThat(status.findNodesReadingDisk())
        .extracting(NodeConfig::name)
        .containsExactly("a", "ledger");
  }

  @Test
  void shouldReportThatAStartingGatewayWaitsForTheLedger() {
    var gateway = new NodeConfig(5, "gateway", Role.GATEWAY, 1);
    var report = new NodeReport(gateway, createStartingNode(), "");

    assertThat(new ClusterStatus(CONFIG, List.of(report)).describeProblems())
        .anyMatch(line -> line.startsWith("gateway is recovering: it is waiting for the ledger"));
  }

  @Test
  void shouldNotSuggestTrustWhileAPeerMayStillBeLaunching() {
    uptimeMs = 2_000;
    answersByNodeId.remove(0);
    setAnswer(1, createRestarted(false));

    assertThat(createStatus().describeProblems().getFirst())
        .contains("start a")
        .doesNotContain("trust");
  }

  @Test
  void shouldNotSuggestTrustForEmptyDisk() {
    answersByNodeId.remove(0);
    setAnswer(1, createRestarted(true));
    assertThat(createStatus().describeProblems())
        .anyMatch(line -> line.endsWith("start a"))
        .noneMatch(line -> line.contains("trust"));
  }

  @Test
  void shouldReportReplicaThatReceivesNoHeartbeat() {
    setAnswer(2, createCurrent(0, false, 1, OPEN_EPOCH, Phase.ELECTION, List.of(0, 1)));
    assertThat(createStatus().describeProblems())
        .containsExactly("c cannot reach the leader of shard 0");
  }

  @Test
  void shouldReportReplicaWhoseResponsesDoNotReachItsLeader() {
    setAnswer(0, createCurrent(0, true, 1, OPEN_EPOCH, Phase.SERVING, List.of(1)));
    assertThat(createStatus().describeProblems())
        .containsExactly("b cannot reach the leader of shard 0");
  }

  @Test
  void shouldNotReportAVoterWithoutItsReplicaAsUp() {
    setAnswer(2);

    assertThat(createStatus().getNodes().get(2).getState()).isEqualTo(NodeReport.State.RECOVERING);
    assertThat(createStatus().describeProblems())
        .containsExactly("c is recovering: it votes in shard 0, but has no replica there yet");
  }

  @Test
  void shouldNotCountVotersOfALaterRevisionAsLost() {
    setAnswer(0);
    setAnswer(1);
    setAnswer(2, createFollower(List.of(2, 5, 6), CONFIG.revision() + 1));

    assertThat(createStatus().getGroup(0).isMajorityLost()).isFalse();
    assertThat(createStatus().describeProblems().getFirst())
        .contains("shard 0", "nodes that this cluster directory lacks");
  }

  @Test
  void shouldCountRemovedVotersAsLostEvenIfTheyHadTheHighestIds() {
    setAnswer(0);
    setAnswer(1);
    setAnswer(2, createFollower(List.of(2, 5, 6), CONFIG.revision()));

    assertThat(createStatus().getGroup(0).isMajorityLost()).isTrue();
  }

  @Test
  void shouldCountANonMemberThatStoresTheGroupWithoutAnsweringAsUnresponsive() {
    setAnswer(0, List.of(0));
    setAnswer(1);
    setAnswer(2, createFollower(List.of(2, 5, 6), CONFIG.revision()));
    ClusterStatus status = createStatus();

    assertThat(status.findUnresponsiveReplicas(status.getGroup(0)))
        .containsExactly(CONFIG.getNode(0));
  }

  private void setAnswer(int nodeId, GroupStatus... groups) {
    setAnswer(nodeId, List.of(), groups);
  }

  private void setAnswer(int nodeId, List<Integer> storedGroupIds, GroupStatus... groups) {
    Activity activity = new Activity(CONFIG.getShardCount());
    for (GroupStatus group : groups) {
      if (group.groupId() != ClusterConfig.LEDGER_GROUP_ID) {
        activity.recordReplica(group.groupId(), 0, group.epoch() - SETTLED_EPOCH);
      }
    }
    ByteWriter frame = new ByteWriter();
    var status = new NodeStatusBuilder(2, activity);
    status.groups = List.of(groups);
    status.storedGroupIds = storedGroupIds;
    status.uptimeMs = uptimeMs;
    status.zoneRulesVersion = zoneRulesVersion;
    status.downloadExceedsSpace = downloadExceedsSpace;
    status.build().writeTo(frame);
    answersByNodeId.put(nodeId, NodeStatus.readFrom(new ByteReader(frame.toByteArray())));
  }

  private static NodeStatus createStartingNode() {
    var status = new NodeStatusBuilder(2, new Activity(CONFIG.getShardCount()));
    status.started = false;
    return status.build();
  }

  private ClusterStatus createStatus() {
    return new ClusterStatus(
        CONFIG,
        CONFIG.nodes().stream()
            .map(
                node ->
                    new NodeReport(node, answersByNodeId.get(node.id()), node.name() + ": refused"))
            .toList());
  }

  private static GroupStatus createServing(int groupId, boolean leading, long term, long epoch) {
    return createCurrent(groupId, leading, term, epoch, Phase.SERVING, List.of());
  }

  private static GroupStatus createCurrent(
      int groupId, boolean leading, long term, long epoch, Phase phase, List<Integer> awaitedIds) {
    return new GroupStatus(
        groupId,
        leading,
        term,
        1,
        epoch,
        true,
        false,
        phase,
        DiskCondition.HEALTHY,
        awaitedIds,
        CONFIG.getReplicaNodeIds(groupId),
        List.of(),
        0,
        COMPATIBLE);
  }

  private static GroupStatus createFollower(List<Integer> voterIds, long placementRevision) {
    return new GroupStatus(
        0,
        false,
        2,
        1,
        OPEN_EPOCH,
        true,
        false,
        Phase.ELECTION,
        DiskCondition.HEALTHY,
        List.of(),
        voterIds,
        List.of(),
        placementRevision,
        COMPATIBLE);
  }

  private static GroupStatus createRestarted(boolean damaged) {
    return createRestarted(0, damaged);
  }

  private static GroupStatus createRestarted(int groupId, boolean damaged) {
    return new GroupStatus(
        groupId,
        false,
        1,
        0,
        1,
        false,
        damaged,
        Phase.HANDSHAKE,
        DiskCondition.HEALTHY,
        List.of(0),
        CONFIG.getReplicaNodeIds(groupId),
        List.of(),
        0,
        COMPATIBLE);
  }
}
