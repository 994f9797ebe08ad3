package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 0 to 2 start as the voters, and nodes 3 to 5 are spare. */
class MembershipTest {
  private final TestGroup group = TestGroup.startGroup(3, 3);
  private long revision;

  @Test
  void shouldMoveEveryReplicaIncludingTheLeader() {
    group.replicateCommand(0, "a");

    moveGroup(3, 4, 5);

    assertThat(group.getLeader().id).isIn(3, 4, 5);
    assertThat(group.getReplica(0).getMembership().isMember(0)).isFalse();
    List.of(0, 1, 2).forEach(id -> group.getNode(id).crashProcess());
    group.replicateCommand(group.getLeader().id, "b");
    group.assertConverged("a", "b");
  }

  @Test
  void shouldReplaceADeadVoter() {
    group.getNode(2).crashProcess();

    moveGroup(0, 1, 3);

    assertThat(group.getReplica(0).getMembership().voterIds()).containsExactly(0, 1, 3);
    assertThat(group.getReplica(0).getMembership().hasReachedTarget()).isTrue();
  }

  @Test
  void shouldReplaceALeaderWhoseDiskStallsOnAMembership() {
    group.getNode(0).diskStalled = true;

    moveGroup(0, 1, 3);

    assertThat(group.getLeader().id).isNotZero();
  }

  @Test
  void shouldReplaceADeadVoterInOneTermBesideASlowFollower() {
    group.getNode(2).crashProcess();
    long term = group.getReplica(0).getTerm();
    var placement = new Placement(1, List.of(0, 1, 3));
    group.getLiveNodes().forEach(node -> node.replica.requestPlacement(placement));

    TestNode slowNode = group.getNode(1);
    slowNode.diskStalled = true;
    for (int syncCount = 0; syncCount < 10; syncCount++) {
      group.runTicks(2 * TestGroup.ELECTION_TICKS);
      slowNode.diskStalled = false;
      slowNode.syncWrites(Integer.MAX_VALUE);
      slowNode.diskStalled = true;
    }

    assertThat(group.getReplica(0).getTerm()).isEqualTo(term);
    assertThat(group.getReplica(0).getMembership().voterIds()).containsExactly(0, 1, 3);
  }

  @Test
  void shouldMoveInOneTermWhileEveryVoterSyncsSlowly() {
    long term = group.getReplica(0).getTerm();
    var placement = new Placement(1, List.of(0, 1, 3));
    List<TestNode> voters = List.of(group.getNode(0), group.getNode(1), group.getNode(2));
    voters.forEach(node -> node.diskStalled = true);
    group.getLiveNodes().forEach(node -> node.replica.requestPlacement(placement));

    for (int syncCount = 0; syncCount < 20; syncCount++) {
      group.runTicks(2 * TestGroup.ELECTION_TICKS);
      for (TestNode node : voters) {
        node.diskStalled = false;
        node.syncWrites(Integer.MAX_VALUE);
        node.diskStalled = true;
      }
    }

    assertThat(group.getReplica(0).getTerm()).as("term").isEqualTo(term);
  }

  @Test
  void shouldCommitWhileOnlyTheLeaderSyncsAMembership() {
    group.getNode(0).diskStalled = true;
    group.getReplica(0).requestPlacement(new Placement(1, List.of(0, 1, 3)));
    group.runTicks(TestGroup.ELECTION_TICKS / 2);

    group.replicateCommand(0, "a");

    assertThat(group.getAppliedCommands(0)).containsExactly("a");
  }

  @Test
  void shouldKeepItsVotersWhileALearnerIsUnreachableAndAllowAnUndo() {
    group.getNode(3).crashProcess();

    moveGroup(0, 1, 3);
    assertThat(group.getReplica(0).getMembership().voterIds()).containsExactly(0, 1, 2);
    assertThat(group.getReplica(0).getMembership().learnerIds()).containsExactly(3);

    moveGroup(0, 1, 2);
    assertThat(group.getReplica(0).getMembership().learnerIds()).isEmpty();
  }

  @Test
  void shouldNotCountALearnerTowardACommit() {
    group.getReplica(3).setCampaigningAllowed(false);
    moveGroup(0, 1, 3);
    group.isolateNodes(0, 3);

    group.replicateCommand(0, "a");

    assertThat(group.getReplica(3).getLastIndex()).isEqualTo(group.getReplica(0).getLastIndex());
    assertThat(group.getAppliedCommands(0)).isEmpty();
  }

  @Test
  void shouldIgnoreAnEarlierRevision() {
    moveGroup(0, 1, 3);
    moveGroup(0, 1, 4);

    group.getReplica(0).requestPlacement(new Placement(1, List.of(0, 1, 3)));
    group.runUntilStable();

    assertThat(group.getReplica(0).getMembership().voterIds()).containsExactly(0, 1, 4);
  }

  @Test
  void shouldNotLetAnOldDiskAndAStaleReplicaRestoreTheirMembership() {
    StoredState backup = group.getNode(1).disk.copyState();
    group.isolateNodes(2);
    moveGroup(1, 3, 4);
    group.replicateCommand(group.getLeader().id, "a");

    group.isolateNodes(1, 2);
    group.getNode(1).restartFrom(backup);
    group.runUntilStable();
    assertThat(group.getReplica(1).getMembership().voterIds()).containsExactly(0, 1, 2);
    assertThat(group.getLeader().id).isIn(3, 4);

    group.healNetwork();
    group.runUntilStable();
    assertThat(group.getAppliedCommands(1)).containsExactly("a");
    assertThat(group.getReplica(1).getTrust()).isEqualTo(Trust.TRUSTED);
    assertThat(group.getReplica(2).getMembership().isMember(2)).isFalse();
  }

  @Test
  void shouldHaltIfTwoOfFourVotersAreEmptyDuringAMove() {
    group.getReplica(0).requestPlacement(new Placement(1, List.of(0, 1, 3)));
    group.runUntil(() -> group.getReplica(2).getMembership().voterIds().size() == 4);

    group.getNode(0).restartEmpty();
    group.getNode(1).restartEmpty();
    group.runUntilStable();

    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getReplica(0).getStatus().waitReason()).isEqualTo(WaitReason.MAJORITY_DAMAGED);
  }

  /** The leaving voter and node 3 share a zone, and every other node has its own. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "0, 2", "2, 0", "2, 1", "2, 2"})
  void shouldSurviveTheLossOfAnyZoneDuringAnExchange(int leavingId, int lostId) {
    List<Integer> targetIds = Stream.of(0, 1, 2, 3).filter(id -> id != leavingId).toList();
    group.replicateCommand(0, "a");
    group.getReplica(0).requestPlacement(new Placement(1, targetIds));
    group.runUntil(() -> group.getReplica(1).getMembership().voterIds().size() == 4);

    group.getNode(lostId).crashProcess();
    if (lostId == leavingId) {
      group.getNode(3).crashProcess();
    }
    group.runUntilStable();
    group.replicateCommand(group.getLeader().id, "b");

    assertThat(group.getAppliedCommands(group.getLeader().id)).containsExactly("a", "b");
    assertThat(group.getLeader().replica.getMembership().voterIds()).isEqualTo(targetIds);
  }

  @Test
  void shouldNotCommitOnTheTwoExchangedVotersAlone() {
    group.getReplica(0).requestPlacement(new Placement(1, List.of(1, 2, 3)));
    group.runUntil(() -> group.getReplica(3).getMembership().voterIds().size() == 4);
    group.isolateNodes(0, 3);

    group.replicateCommand(0, "a");

    assertThat(group.getReplica(3).getLastIndex()).isEqualTo(group.getReplica(0).getLastIndex());
    assertThat(group.getAppliedCommands(0)).isEmpty();
  }

  @Test
  void shouldFinishAnExchangeBeforeItAdoptsANewerTarget() {
    group.getReplica(0).requestPlacement(new Placement(1, List.of(0, 1, 3)));
    group.runUntil(() -> group.getReplica(1).getMembership().voterIds().size() == 4);
    List.of(2, 3).forEach(id -> group.getNode(id).crashProcess());

    group.getReplica(0).requestPlacement(new Placement(2, List.of(0, 1, 4)));
    group.runUntilStable();

    assertThat(group.getReplica(0).getMembership().voterIds()).containsExactly(0, 1, 4);
  }

  @Test
  void shouldNotDemoteAVoterWhileThatLeavesOneCopyOfAnEntry() {
    group.getReplica(0).requestPlacement(new Placement(1, List.of(0, 2)));
    group.runUntil(() -> group.getReplica(2).getMembership().target().revision() == 1);
    group.blockPackets(
        packet -> packet.receiverId() == 2 && packet.hasBodyType(Message.Append.class));
    group.replicateCommand(0, "a");

    group.runUntilStable();
    assertThat(group.getReplica(0).getMembership().voterIds()).containsExactly(0, 1, 2);

    group.healNetwork();
    group.runUntilStable();
    assertThat(group.getReplica(0).getMembership().voterIds()).containsExactly(0, 2);
  }

  @Test
  void shouldNotDemoteAVoterWhileTheRemainingOnesLackAQuorum() {
    group.getNode(2).crashProcess();
    group.runUntilStable();

    moveGroup(0, 2);

    assertThat(group.getReplica(0).getMembership().voterIds()).containsExactly(0, 1, 2);
    group.replicateCommand(0, "a");
  }

  private void moveGroup(Integer... nodeIds) {
    Placement placement = new Placement(++revision, List.of(nodeIds));
    group.getLiveNodes().forEach(node -> node.replica.requestPlacement(placement));
    group.runUntilStable();
  }
}
