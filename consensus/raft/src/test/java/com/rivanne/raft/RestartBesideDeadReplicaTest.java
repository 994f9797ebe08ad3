package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestartBesideDeadReplicaTest {
  private static final int TIMEOUT_TICKS = 10 * TestGroup.ELECTION_TICKS;

  private final TestGroup group = TestGroup.startGroup(3);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldCommitWithOneReplicaDownAndAnotherRestarted(int restartedId) {
    group.getNode(2).crashProcess();
    group.replicateCommand(0, "before");

    group.getNode(restartedId).resumeProcess();
    group.runTicks(TIMEOUT_TICKS);

    assertThat(group.getLeaderIds()).hasSize(1);
    group.replicateCommand(group.getLeader().id, "after");
    assertThat(group.getReplica(restartedId).isCurrent()).isTrue();
  }

  @Test
  void shouldElectALeaderAfterThreeOfFiveRestartBesideTwoDeadOnes() {
    TestGroup ledger = TestGroup.startGroup(5);
    ledger.getNode(0).crashProcess();
    ledger.getNode(1).crashProcess();

    ledger.getLiveNodes().forEach(TestNode::resumeProcess);
    ledger.runTicks(TIMEOUT_TICKS);

    assertThat(ledger.getLeaderIds()).hasSize(1);
  }

  @Test
  void shouldLearnTheCommitIndexFromAnIdleLeader() {
    group.replicateCommand(0, "before");

    group.getNode(1).resumeProcess();
    assertThat(group.getReplica(1).isCurrent()).isFalse();
    group.runTicks(2 * TestGroup.HEARTBEAT_TICKS);

    assertThat(group.getReplica(1).getCommitIndex()).isEqualTo(group.getReplica(0).getLastIndex());
    assertThat(group.getReplica(1).isCurrent()).isTrue();
  }

  @Test
  void shouldNotVoteOnAnOldDiskAfterAnyNumberOfRestarts() {
    StoredState copy = group.getNode(1).disk.copyState();
    group.getNode(2).crashProcess();
    group.replicateCommand(0, "only on 0 and 1");
    group.getNode(0).crashProcess();
    group.getNode(2).resumeProcess();

    group.getNode(1).restartFrom(copy);
    // The first process ends before any write, so the disk still has the copy's trust.
    group.getNode(1).resumeProcess();
    group.runTicks(TIMEOUT_TICKS);

    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getReplica(1).getTrust()).isEqualTo(Trust.SUSPECT);
  }

  @Test
  void shouldNotVoteOnAMachineThatAnotherHasSuperseded() {
    group.getNode(1).crashProcess();
    group.startDuplicate(1);
    group.duplicatePeerIds.set(0, 3);
    group.runUntilStable();
    group.getNode(2).crashProcess();
    group.replicateCommand(0, "only on 0 and the second machine of 1");
    group.getNode(0).crashProcess();
    group.duplicate.crashProcess();
    group.duplicatePeerIds.clear();

    group.getNode(1).resumeProcess();
    group.getNode(2).resumeProcess();
    group.runTicks(TIMEOUT_TICKS);

    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getReplica(1).getTrust()).isEqualTo(Trust.SUSPECT);
  }

  @Test
  void shouldElectALeaderAfterARebootOnceTheDeadVoterIsRemoved() {
    removeDeadVoter();

    group.getNode(1).restartProcess();
    group.runUntilStable();

    assertThat(group.getLeaderIds()).hasSize(1);
  }

  @Test
  void shouldNotElectALeaderWithTheVoteOfARemovedVoter() {
    removeDeadVoter();

    group.getNode(1).crashProcess();
    group.getNode(2).resumeProcess();
    group.runUntilStable();

    assertThat(group.getLeaderIds()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      "A rebooted machine may have an old disk; see journal/decisions/consensus/resumed-boots.md")
  void shouldElectALeaderWithOneReplicaDownAndAnotherRebooted() {
    group.getNode(2).crashProcess();
    group.getNode(1).restartProcess();

    group.runUntilStable();

    assertThat(group.getLeaderIds()).hasSize(1);
  }

  private void removeDeadVoter() {
    group.getNode(2).crashProcess();
    group.getReplica(0).requestPlacement(new Placement(1, List.of(0, 1)));
    group.runUntil(() -> !group.getReplica(1).getMembership().isMember(2));
  }
}
