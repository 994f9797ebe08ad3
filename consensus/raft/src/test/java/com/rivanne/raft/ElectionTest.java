package com.rivanne.raft;

import static com.rivanne.raft.TestGroup.ELECTION_TICKS;
import static com.rivanne.raft.TestGroup.HEARTBEAT_TICKS;
import static com.rivanne.raft.TestGroup.STAGGER_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.raft.Message.Append;
import com.rivanne.raft.Message.TimeoutNow;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private final TestGroup group = TestGroup.startGroup(3);

  @Test
  void shouldElectAfterTimeoutWhenLeaderFallsSilent() {
    group.getNode(0).crashProcess();
    group.runTicks(ELECTION_TICKS - HEARTBEAT_TICKS);
    assertThat(group.getLeaderIds()).isEmpty();

    group.runTicks(HEARTBEAT_TICKS);
    assertThat(group.getLeaderIds()).containsExactly(1);
    assertThat(group.getLeader().replica.getTerm()).isEqualTo(2);
  }

  @Test
  void shouldSkipFollowerThatMayNotCampaignWhenLeaderFallsSilent() {
    group.getReplica(1).setCampaigningAllowed(false);
    group.getNode(0).crashProcess();
    group.runTicks(ELECTION_TICKS + STAGGER_TICKS);

    assertThat(group.getLeaderIds()).containsExactly(2);
  }

  @Test
  void shouldElectWithoutTicksWhenFollowersSeeDisconnectAtDifferentTimes() {
    crashLeaderWithDisconnect();

    assertThat(group.getLeaderIds()).containsExactly(1);
  }

  @Test
  void shouldElectWithoutTicksWhenSecondFollowerHasLongerLog() {
    group.isolateNodes(1);
    group.replicateCommand(0, "a");
    group.healNetwork();

    crashLeaderWithDisconnect();

    assertThat(group.getLeaderIds()).containsExactly(2);
    group.assertConverged("a");
  }

  @Test
  void shouldSkipFollowerThatMayNotCampaign() {
    group.getReplica(1).setCampaigningAllowed(false);
    crashLeaderWithDisconnect();
    group.runTicks(STAGGER_TICKS);

    assertThat(group.getLeaderIds()).containsExactly(2);
  }

  @Test
  void shouldPreferFollowerThatDoesNotCampaignLast() {
    group.getReplica(1).setCampaigningLast(true);
    crashLeaderWithDisconnect();
    group.runTicks(STAGGER_TICKS);

    assertThat(group.getLeaderIds()).containsExactly(2);
  }

  @Test
  void shouldElectPromptlyWhenCandidateFellBehindAfterItsPreVote() {
    // Node 1 wins the pre-vote, and withholds its vote request while its disk is stalled.
    group.getNode(1).diskStalled = true;
    group.getReplica(2).onPeerDisconnected(0);
    group.getReplica(1).onPeerDisconnected(0);
    group.deliverAll();
    assertThat(group.getReplica(1).getStatus().role()).isEqualTo(RaftRole.CANDIDATE);
    group.replicateCommand(0, "a");

    group.getNode(1).diskStalled = false;
    group.deliverAll();
    assertThat(group.getLeaderIds()).isEmpty();
    group.runTicks(STAGGER_TICKS);

    assertThat(group.getLeaderIds()).hasSize(1);
    group.assertConverged("a");
  }

  @Test
  void shouldKeepLeaderAfterSpuriousDisconnect() {
    group.getReplica(1).onPeerDisconnected(0);
    group.getReplica(0).onPeerDisconnected(1);
    group.replicateCommand(0, "a");
    group.runUntilStable();

    assertThat(group.getReplica(0).getTerm()).isEqualTo(1);
    group.assertConverged("a");
  }

  @Test
  void shouldKeepLeaderWhileOneFollowerCannotReachIt() {
    group.blockPackets(packet -> packet.hasEndpoint(0) && packet.hasEndpoint(2));
    group.runUntilStable();
    group.healNetwork();
    group.runUntilStable();

    assertThat(group.getReplica(2).getTerm()).isEqualTo(1);
    assertThat(group.getLeaderIds()).containsExactly(0);
  }

  @Test
  void shouldReplaceLeaderThatSendsButCannotReceive() {
    group.blockPackets(packet -> packet.receiverId() == 0);
    group.runTicks(ELECTION_TICKS);

    assertThat(group.getLeaderIds()).containsExactly(1);
    assertThat(group.getNode(0).proposeEntry("a")).isEqualTo(RaftReplica.NOT_ACCEPTED);
  }

  @Test
  void shouldReplaceLeaderThatStepsDownWithStalledDisk() {
    group.getNode(0).diskStalled = true;
    group.getReplica(0).stepDown();
    group.deliverAll();
    group.replicateCommand(1, "a");

    assertThat(group.getAppliedCommands(2)).containsExactly("a");
  }

  @Test
  void shouldWithholdVoteRequestAndVoteUntilTermIsDurable() {
    group.getNode(1).diskStalled = true;
    group.getNode(2).diskStalled = true;
    crashLeaderWithDisconnect();
    assertThat(group.getReplica(1).getStatus().role()).isEqualTo(RaftRole.CANDIDATE);
    assertThat(group.getReplica(2).getTerm()).isEqualTo(1);

    group.getNode(1).diskStalled = false;
    group.runTicks(5 * ELECTION_TICKS);
    assertThat(group.getLeaderIds()).isEmpty();

    group.getNode(2).diskStalled = false;
    group.deliverAll();
    assertThat(group.getLeader().replica.getTerm()).isEqualTo(2);
  }

  @Test
  void shouldTransferLeadershipOnceTargetHasWholeLog() {
    group.blockPackets(packet -> packet.receiverId() == 2 && packet.hasBodyType(Append.class));
    group.replicateCommand(0, "a");
    assertThat(group.getReplica(0).transferLeadership(2)).isTrue();
    group.deliverAll();
    assertThat(group.getLeaderIds()).containsExactly(0);
    assertThat(group.getNode(0).proposeEntry("b")).isEqualTo(RaftReplica.NOT_ACCEPTED);

    group.healNetwork();
    group.runTicks(2 * HEARTBEAT_TICKS);

    assertThat(group.getLeaderIds()).containsExactly(2);
    group.assertConverged("a");
  }

  @Test
  void shouldAcceptProposalsAgainAfterFailedTransfer() {
    group.blockPackets(packet -> packet.hasBodyType(TimeoutNow.class));
    assertThat(group.getReplica(0).transferLeadership(1)).isTrue();
    group.runTicks(ELECTION_TICKS);
    group.replicateCommand(0, "a");

    group.assertConverged("a");
  }

  @Test
  void shouldRefuseTransferToFollowerThatMayNotCampaign() {
    group.getReplica(2).setCampaigningAllowed(false);
    group.runTicks(HEARTBEAT_TICKS);

    assertThat(group.getReplica(0).transferLeadership(2)).isFalse();
  }

  @Test
  void shouldCommitInGroupOfOne() {
    TestGroup single = TestGroup.startGroup(1);
    single.replicateCommand(0, "a");
    single.getNode(0).restartProcess();
    single.deliverAll();

    single.assertConverged("a");
  }

  private void crashLeaderWithDisconnect() {
    group.getNode(0).crashProcess();
    for (TestNode node : group.getLiveNodes()) {
      node.replica.onPeerDisconnected(0);
      group.deliverAll();
    }
  }
}
