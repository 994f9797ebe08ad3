package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.raft.Message.Append;
import com.rivanne.raft.Message.AppendAccepted;
import com.rivanne.raft.Message.Handshake;
import com.rivanne.raft.Message.TimeoutNow;
import com.rivanne.raft.Message.Vote;
import com.rivanne.raft.Message.VoteRequest;
import com.rivanne.raft.TestGroup.Packet;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryTest {
  private TestGroup group = TestGroup.startGroup(3);

  @Test
  void shouldHealWipedFollowerUnderIdleLeader() {
    group.replicateCommand(0, "a");
    group.getNode(2).restartEmpty();
    group.runUntilStable();

    group.assertConverged("a");
    assertThat(group.getNode(2).disk.hardState)
        .usingRecursiveComparison()
        .ignoringFields("trustedLineageId")
        .isEqualTo(group.getNode(0).disk.hardState);
    assertThat(group.getNode(2).disk.hardState)
        .extracting(HardState::term, HardState::damaged, HardState::membership)
        .containsExactly(1L, false, group.getReplica(0).getMembership());
  }

  @Test
  void shouldPromoteALearnerOnlyAfterItsDamagedMarkIsDurablyCleared() {
    group = TestGroup.startGroup(3, 1);
    TestNode learner = group.getNode(3);
    group.blockPackets(packet -> packet.hasEndpoint(3) && packet.hasBodyType(Append.class));
    group.getReplica(0).requestPlacement(new Placement(1, List.of(0, 1, 3)));
    group.runUntilStable();
    learner.diskStalled = true;
    group.healNetwork();
    group.runUntil(() -> learner.replica.getLastIndex() == group.getReplica(0).getLastIndex());
    learner.diskStalled = false;
    learner.syncWrites(Integer.MAX_VALUE);
    learner.diskStalled = true;
    group.runUntilStable();

    assertThat(learner.disk.hardState.damaged()).isTrue();
    assertThat(group.getReplica(0).getMembership().learnerIds()).containsExactly(3);

    learner.diskStalled = false;
    group.runUntilStable();
    assertThat(group.getReplica(0).getMembership().voterIds()).containsExactlyInAnyOrder(0, 1, 3);
  }

  @Test
  void shouldHealRolledBackLeader() {
    StoredState backup = group.getNode(0).disk.copyState();
    group.replicateCommand(0, "a");
    group.getNode(0).restartFrom(backup);
    group.runUntilStable();

    group.assertConverged("a");
  }

  @Test
  void shouldRecoverFromPowerLossThatLeavesOneCopy() {
    group.isolateNodes(1);
    group.replicateCommand(0, "a");
    group.nodes.forEach(TestNode::restartProcess);
    group.getNode(0).restartEmpty();
    group.healNetwork();
    group.runUntilStable();

    group.assertConverged("a");
  }

  @Test
  void shouldWaitForOnlyIntactCopy() {
    StoredState backup = group.getNode(1).disk.copyState();
    group.isolateNodes(2);
    group.replicateCommand(0, "a");
    group.isolateNodes(0);
    group.getNode(1).restartFrom(backup);
    group.runUntilStable();

    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getReplica(1).getStatus().waitReason()).isEqualTo(WaitReason.HANDSHAKE);
    assertThat(group.getReplica(1).getStatus().awaitedIds()).containsExactly(0);
    assertThat(group.getReplica(2).getStatus().waitReason()).isEqualTo(WaitReason.ELECTION);

    group.healNetwork();
    group.runUntilStable();
    group.assertConverged("a");
  }

  @Test
  void shouldNotCountVoteOfReplicaThatHasNotCaughtUp() {
    group.blockPackets(packet -> packet.hasEndpoint(2) && packet.hasBodyType(Append.class));
    group.replicateCommand(0, "a");
    group.blockPackets(packet -> packet.hasBodyType(Append.class));
    group.getNode(1).restartEmpty();
    group.runUntilStable();
    assertThat(group.getReplica(1).getStatus().waitReason()).isEqualTo(WaitReason.CATCH_UP);

    group.isolateNodes(0);
    group.runUntilStable();
    assertThat(group.getLeaderIds()).isEmpty();

    group.getNode(1).restartProcess();
    assertThat(group.getReplica(1).getTrust()).isEqualTo(Trust.DAMAGED);
  }

  @Test
  void shouldEndWaitWhenOperatorTrustsRestartedReplica() {
    restartReplicaWhileAnotherIsDown();
    assertThat(group.getReplica(1).trustDisk()).isTrue();
    group.runUntilStable();

    group.assertConverged("a");
  }

  @Test
  void shouldEndWaitWhenEmptyReplacementStarts() {
    restartReplicaWhileAnotherIsDown();
    group.getNode(0).restartEmpty();
    group.runUntilStable();

    group.assertConverged("a");
  }

  @Test
  void shouldNeverFormGroupFromEmptyStorage() {
    group.nodes.forEach(TestNode::restartEmpty);
    group.runUntilStable();

    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getReplica(0).getStatus().waitReason()).isEqualTo(WaitReason.MAJORITY_DAMAGED);
  }

  @Test
  void shouldHaltWithDamagedMajorityUntilOperatorAcceptsDataLoss() {
    group.replicateCommand(0, "a");
    group.getNode(1).restartEmpty();
    group.getNode(2).restartEmpty();
    assertThat(group.getReplica(1).trustDisk()).isFalse();
    group.runUntilStable();
    assertThat(group.getLeaderIds()).isEmpty();

    for (int nodeId = 0; nodeId < 3; nodeId++) {
      assertThat(group.getReplica(nodeId).fenceTerms(100)).as("durable before the sync").isFalse();
    }
    group.runUntilStable();
    assertThat(group.getReplica(1).fenceTerms(100)).isTrue();
    assertThat(group.getLeaderIds()).isEmpty();

    group.getReplica(0).forceLeadership(group.getReplica(0).getLastIndex(), List.of(0, 1, 2));
    group.runUntilStable();
    group.assertConverged("a");
  }

  @Test
  void shouldIgnoreReplayedMessagesOfDeadBoot() {
    group.getNode(2).restartProcess();
    group.replicateCommand(0, "a");
    group.runUntilStable();
    List<Packet> oldPackets = List.copyOf(group.deliveredPackets);
    group.blockPackets(packet -> packet.hasEndpoint(2) && !packet.hasBodyType(Handshake.class));
    group.getNode(2).restartEmpty();
    group.deliverAll();

    oldPackets.forEach(group::deliverPacket);

    assertThat(group.getReplica(0).getFollowers().getLast().matchIndex()).isZero();
  }

  @Test
  void shouldNotAcknowledgeStaleLeaderAfterRollback() {
    StoredState backup = group.getNode(2).disk.copyState();
    group.blockPackets(packet -> packet.hasEndpoint(0));
    group.getReplica(1).onPeerDisconnected(0);
    group.getReplica(2).onPeerDisconnected(0);
    group.deliverAll();
    group.replicateCommand(1, "a");

    group.isolateNodes(1);
    group.getNode(2).restartFrom(backup);
    group.replicateCommand(0, "stale");
    group.runUntilStable();
    assertThat(group.getAppliedCommands(0)).isEmpty();

    group.healNetwork();
    group.runUntilStable();
    group.assertConverged("a");
  }

  @Test
  void shouldNotRegainTrustFromMessagesSentToEarlierBoot() {
    group.runUntilStable();
    List<Packet> oldPackets = List.copyOf(group.deliveredPackets);
    group.replicateCommand(0, "a".repeat(TestGroup.MAX_APPEND_BYTES));
    group.blockPackets(RecoveryTest::carriesCommand);
    group.getNode(2).restartEmpty();
    group.runUntilStable();

    oldPackets.forEach(group::deliverPacket);
    group.deliverAll();

    assertThat(group.getReplica(2).getLastIndex()).isEqualTo(1);
    assertThat(group.getReplica(2).getTrust()).isEqualTo(Trust.DAMAGED);
  }

  @Test
  void shouldNotRegainTrustWithoutUncommittedEntriesThatEarlierBootAcknowledged() {
    group.blockPackets(packet -> packet.hasBodyType(AppendAccepted.class));
    group.replicateCommand(0, "a".repeat(TestGroup.MAX_APPEND_BYTES));
    group.blockPackets(
        packet ->
            carriesCommand(packet)
                || (packet.hasEndpoint(1) && packet.hasBodyType(AppendAccepted.class)));
    group.getNode(2).restartEmpty();
    group.runUntilStable();

    assertThat(group.getReplica(2).getCommitIndex())
        .isEqualTo(group.getReplica(0).getCommitIndex());
    assertThat(group.getReplica(2).getTrust()).isEqualTo(Trust.DAMAGED);
  }

  @Test
  void shouldNotVoteInRestoredTerm() {
    group.blockPackets(
        packet ->
            packet.hasBodyType(VoteRequest.class)
                || (packet.hasEndpoint(0) && packet.hasEndpoint(2)));
    group.getNode(2).restartProcess();
    group.deliverAll();
    group.getReplica(0).transferLeadership(1);
    group.deliverAll();
    group.blockPackets(packet -> packet.hasBodyType(VoteRequest.class));
    group.runTicks(TestGroup.HEARTBEAT_TICKS);

    deliverBlockedPackets(VoteRequest.class, 2);

    assertThat(group.getReplica(2).getTerm()).isEqualTo(2);
    assertThat(group.deliveredPackets)
        .noneMatch(packet -> packet.message().body() instanceof Vote vote && !vote.preVote());
  }

  @Test
  void shouldHealTwoDamagedReplicasOfFive() {
    group = TestGroup.startGroup(5);
    StoredState backup = group.getNode(1).disk.copyState();
    group.isolateNodes(3, 4);
    group.replicateCommand(0, "a");
    group.getNode(0).restartEmpty();
    group.getNode(1).restartFrom(backup);
    group.healNetwork();
    group.runUntilStable();

    group.assertConverged("a");
  }

  @Test
  void shouldHealOneReplicaOfFiveWhileAnotherIsDown() {
    group = TestGroup.startGroup(5);
    group.replicateCommand(0, "a");
    group.getNode(0).crashProcess();
    group.getNode(1).restartEmpty();
    group.runUntilStable();

    group.assertConverged("a");
  }

  @Test
  void shouldNotCombineVoteOfDeadBootWithVoteThatKnowsItsSuccessor() {
    group = TestGroup.startGroup(5);
    // Node 4 campaigns in term 2 and gets the vote of node 3 only.
    group.blockPackets(packet -> packet.hasBodyType(VoteRequest.class) && packet.receiverId() != 3);
    group.getReplica(0).transferLeadership(4);
    group.deliverAll();
    // Node 3 forgets term 2 and recovers from nodes 0 to 2, with which it can commit in term 1.
    group.isolateNodes(4);
    group.getNode(3).restartEmpty();
    group.runTicks(2 * TestGroup.HEARTBEAT_TICKS);
    assertThat(group.getReplica(3).getTrust()).isEqualTo(Trust.TRUSTED);
    assertThat(group.getReplica(3).getTerm()).isEqualTo(1);

    group.blockPackets(packet -> !packet.hasBodyType(Vote.class));
    deliverBlockedPackets(VoteRequest.class, 2);

    assertThat(group.getReplica(4).getStatus().awaitedIds()).containsExactly(0, 1);
    assertThat(group.getReplica(4).isLeader()).isFalse();
  }

  @Test
  void shouldNotCombineHandshakeAnswersOfBootsThatNeverOverlapped() {
    group = TestGroup.startGroup(5);
    // Nodes 2 to 4 elect node 4 in term 2, unknown to nodes 0 and 1.
    List<StoredState> backups = group.nodes.stream().map(node -> node.disk.copyState()).toList();
    group.blockPackets(
        packet ->
            (packet.hasEndpoint(0) || packet.hasEndpoint(1))
                && !packet.hasBodyType(TimeoutNow.class));
    group.getReplica(0).transferLeadership(4);
    group.deliverAll();
    // Nodes 2 and 3 roll back to term 1, and node 4 answers only their reservations.
    group.blockPackets(
        packet ->
            !packet.hasBodyType(Handshake.class)
                || (packet.senderId() == 4 && isAnswerToAnnouncement(packet)));
    group.getNode(2).restartFrom(backups.get(2));
    group.getNode(3).restartFrom(backups.get(3));
    group.deliverAll();
    // Node 3 may have healed by the time that node 4 rolls back.
    group.blockPackets(
        packet ->
            !packet.hasBodyType(Handshake.class)
                || (packet.senderId() == 3 && packet.receiverId() == 2));
    group.getNode(4).restartFrom(backups.get(4));
    group.deliverAll();

    assertThat(group.getReplica(2).getStatus().awaitedIds()).isEmpty();
    assertThat(group.getReplica(2).getStatus().waitReason()).isEqualTo(WaitReason.HANDSHAKE);
  }

  private static boolean isAnswerToAnnouncement(Packet packet) {
    Message message = packet.message();
    return message.getBootVector().getAnnouncedId(packet.receiverId()) == message.receiverBootId();
  }

  private static boolean carriesCommand(Packet packet) {
    return packet.message().body() instanceof Append append
        && append.entries().stream().anyMatch(entry -> entry.type() == EntryType.COMMAND);
  }

  private void restartReplicaWhileAnotherIsDown() {
    group.replicateCommand(0, "a");
    group.getNode(0).crashProcess();
    group.getNode(1).restartProcess();
    group.runUntilStable();
    assertThat(group.getLeaderIds()).isEmpty();
  }

  private void deliverBlockedPackets(Class<? extends Message.Body> type, int receiverId) {
    group.blockedPackets.stream()
        .filter(packet -> packet.hasBodyType(type) && packet.receiverId() == receiverId)
        .forEach(group::deliverPacket);
    group.deliverAll();
  }
}
