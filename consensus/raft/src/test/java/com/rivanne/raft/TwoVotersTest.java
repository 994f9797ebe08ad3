package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 2 joins or leaves the voters 0 and 1, of which one returns with an old disk. */
class TwoVotersTest {
  @Test
  void shouldKeepAnEntryThatALeavingVoterCommitted() {
    TestGroup group = TestGroup.startGroup(3);
    group.getReplica(0).requestPlacement(new Placement(1, List.of(0, 1)));
    // Only node 0 learns of the demotion.
    group.blockPackets(
        packet -> packet.hasEndpoint(0) && !group.getReplica(0).getMembership().isVoter(2));
    group.getReplica(2).setCampaigningAllowed(false);
    group.runUntil(() -> !group.getReplica(0).getMembership().isVoter(2));
    StoredState backup = group.getNode(1).disk.copyState();
    group.runUntil(() -> group.getReplica(1).isLeader());
    group.replicateCommand(1, "a");
    group.getReplica(2).setCampaigningAllowed(true);

    assertEntrySurvivesOldDisk(group, 1, backup);
  }

  @Test
  void shouldKeepAnEntryThatAJoiningVoterCommitted() {
    TestGroup group = TestGroup.startGroup(2, 1);
    StoredState backup = group.getNode(0).disk.copyState();
    group.getReplica(0).requestPlacement(new Placement(1, List.of(0, 1, 2)));
    group.blockPackets(
        packet -> packet.hasEndpoint(1) && group.getReplica(0).getMembership().isVoter(2));
    group.runUntil(() -> group.getReplica(0).getMembership().isVoter(2));
    group.replicateCommand(0, "a");

    assertEntrySurvivesOldDisk(group, 0, backup);
  }

  @Test
  void shouldHealAnEmptyDiskDuringAMove() {
    TestGroup group = createChangingGroup(2, List.of(0, 2));

    group.getNode(0).restartEmpty();
    group.runUntilStable();

    assertThat(group.getAppliedCommands(0)).containsExactly("a");
    assertThat(group.getLeaderIds()).hasSize(1);
  }

  @Test
  void shouldHaltIfTheFormerSoleVoterLosesItsDiskDuringAChange() {
    TestGroup group = createChangingGroup(1, List.of(1, 2));

    group.getNode(0).restartEmpty();
    group.runUntilStable();

    assertThat(group.getReplica(0).getStatus().waitReason()).isEqualTo(WaitReason.MAJORITY_DAMAGED);
  }

  /** Nodes 0 and 1 vote, and node 2 stays a learner because it receives no entries. */
  private static TestGroup createChangingGroup(int initialVoterCount, List<Integer> targetIds) {
    TestGroup group = TestGroup.startGroup(initialVoterCount, 3 - initialVoterCount);
    group.blockPackets(packet -> packet.hasEndpoint(2) && packet.hasBodyType(Message.Append.class));
    group.replicateCommand(0, "a");
    group.getReplica(0).requestPlacement(new Placement(1, targetIds));
    group.runUntilStable();
    assertThat(group.getReplica(0).getMembership().voterIds()).containsExactly(0, 1);
    return group;
  }

  private static void assertEntrySurvivesOldDisk(TestGroup group, int nodeId, StoredState backup) {
    assertThat(group.getAppliedCommands(nodeId)).containsExactly("a");
    group.isolateNodes(2);
    group.getNode(nodeId).restartFrom(backup);
    group.runUntilStable();
    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getReplica(nodeId).getStatus().awaitedIds()).containsExactly(2);

    group.healNetwork();
    group.runUntilStable();

    assertThat(group.getAppliedCommands(0)).containsExactly("a");
    assertThat(group.getAppliedCommands(1)).containsExactly("a");
    assertThat(group.getReplica(0).getMembership().hasReachedTarget()).isTrue();
  }
}
