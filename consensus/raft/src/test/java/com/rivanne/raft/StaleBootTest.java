package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica returns with boots that the voters have forgotten. No process is duplicated. */
class StaleBootTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldKeepALeaderAfterALearnerReturns(int crashedId) {
    TestGroup shard = createShardWithStaleLearner();
    shard.getNode(crashedId).crashProcess();
    shard.runUntilStable();

    shard.healNetwork();

    assertCommitsWithTrustedVoters(shard);
    assertThat(shard.getReplica(3).getMembership().isVoter(3)).isTrue();
  }

  @Test
  void shouldKeepALeaderAfterALearnerIsPromotedThatReachesOnlyTheLeader() {
    TestGroup shard = createShardWithStaleLearner();
    shard.getLeader().replica.transferLeadership(0);
    shard.runUntilStable();
    shard.getNode(2).crashProcess();

    shard.blockPackets(packet -> packet.hasEndpoint(3) && !packet.hasEndpoint(0));

    assertCommitsWithTrustedVoters(shard);
    assertThat(shard.getReplica(3).getMembership().isVoter(3)).isTrue();
  }

  @Test
  void shouldKeepALeaderAfterALearnerReachesAVoterOnlyAfterItsPromotion() {
    TestGroup shard = createShardWithStaleLearner();
    shard.getLeader().replica.transferLeadership(0);
    shard.runUntilStable();
    shard.getReplica(0).requestPlacement(new Placement(2, List.of(0, 1, 2, 3)));
    shard.getNode(2).crashProcess();
    shard.blockPackets(packet -> packet.hasEndpoint(3) && !packet.hasEndpoint(0));
    shard.runUntilStable();

    shard.healNetwork();

    assertCommitsWithTrustedVoters(shard);
  }

  @Test
  void shouldKeepAVoterTrustedThatOnlyTheEarlierOfTwoLearnersReaches() {
    TestGroup shard = TestGroup.startGroup(3, 2);
    shard.nodes.subList(3, 5).forEach(node -> node.diskStalled = true);
    shard.getReplica(0).requestPlacement(new Placement(1, List.of(0, 1, 2, 3, 4)));
    shard.runUntilStable();
    shard.isolateNodes(4);
    IntStream.range(0, 4).forEach(id -> shard.getNode(id).restartProcess());
    shard.nodes.forEach(node -> node.diskStalled = false);
    shard.runUntilStable();
    shard.getLeader().replica.transferLeadership(0);
    shard.runUntilStable();
    shard.getNode(2).crashProcess();

    shard.blockPackets(packet -> packet.hasEndpoint(4) && packet.hasEndpoint(1));

    assertCommitsWithTrustedVoters(shard);
    assertThat(shard.getReplica(4).getMembership().voterIds()).hasSize(5);
  }

  @Test
  void shouldKeepALeaderAfterARemovedVoterReturnsAsALearner() {
    TestGroup shard = TestGroup.startGroup(3, 1);
    shard.isolateNodes(2);
    shard.getReplica(0).requestPlacement(new Placement(1, List.of(0, 1, 3)));
    shard.runUntilStable();
    List.of(0, 1, 3).forEach(id -> shard.getNode(id).restartProcess());
    shard.runUntilStable();
    shard.getLeader().replica.requestPlacement(new Placement(2, List.of(0, 1, 2)));
    shard.runUntilStable();
    shard.getNode(3).crashProcess();
    shard.runUntilStable();

    shard.healNetwork();

    assertCommitsWithTrustedVoters(shard);
    assertThat(shard.getReplica(2).getMembership().isVoter(2)).isTrue();
  }

  /** Node 1 has reached the first boot of node 2. Node 3 knows it only from reports. */
  @ParameterizedTest
  @CsvSource({"3, 1", "1, 3"})
  void shouldKeepALeaderAfterAVoterReturnsWithTheBootOfARemovedNode(int isolatedId, int crashedId) {
    TestGroup shard = TestGroup.startGroup(3, 1);
    shard.getNode(2).crashProcess();
    shard.getNode(3).restartProcess();
    moveShard(shard, new Placement(1, List.of(0, 1, 3)));
    for (int id : List.of(0, crashedId)) {
      shard.getNode(id).restartProcess();
      shard.runUntilStable();
    }
    shard.isolateNodes(isolatedId);
    shard.getNode(2).restartProcess();
    moveShard(shard, new Placement(2, List.of(1, 2, 3)));
    shard.getNode(crashedId).crashProcess();

    shard.healNetwork();

    assertCommitsWithTrustedVoters(shard);
  }

  @Test
  void shouldKeepALeaderAfterAVoterNamesAnEarlierBootToAThirdNode() {
    TestGroup ledger = TestGroup.startLedgerWithUnknownBoot();
    List.of(1, 2).forEach(id -> ledger.getNode(id).crashProcess());

    ledger.blockPackets(packet -> packet.hasEndpoint(0) && packet.hasEndpoint(4));
    ledger.runUntilStable();

    assertThat(ledger.getReplica(0).getTrust()).isEqualTo(Trust.TRUSTED);
  }

  /** Node 3 is an isolated learner, and alone knows the first boots of the voters. */
  private static TestGroup createShardWithStaleLearner() {
    TestGroup shard = TestGroup.startGroup(3, 1);
    shard.getNode(3).diskStalled = true;
    shard.getReplica(0).requestPlacement(new Placement(1, List.of(0, 1, 3)));
    shard.runUntilStable();
    shard.isolateNodes(3);
    shard.getNode(3).diskStalled = false;
    IntStream.range(0, 3).forEach(id -> shard.getNode(id).restartProcess());
    shard.runUntilStable();
    return shard;
  }

  private static void moveShard(TestGroup shard, Placement placement) {
    shard.getLiveNodes().forEach(node -> node.replica.requestPlacement(placement));
    shard.runUntilStable();
    assertThat(shard.getReplica(placement.nodeIds().get(1)).getMembership().voterIds())
        .containsExactlyInAnyOrderElementsOf(placement.nodeIds());
  }

  private static void assertCommitsWithTrustedVoters(TestGroup group) {
    group.runUntilStable();
    int leaderId = group.getLeader().id;
    group.replicateCommand(leaderId, "a");

    assertThat(group.getAppliedCommands(leaderId)).containsExactly("a");
    assertThat(group.getLiveNodes())
        .filteredOn(node -> group.getReplica(leaderId).getMembership().isVoter(node.id))
        .allMatch(node -> node.replica.getTrust() == Trust.TRUSTED);
  }
}
