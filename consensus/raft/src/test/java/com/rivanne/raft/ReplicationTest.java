package com.rivanne.raft;

import static com.rivanne.raft.TestGroup.HEARTBEAT_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.raft.Message.Append;
import com.rivanne.raft.Message.AppendAccepted;
import com.rivanne.raft.Message.CommitNotice;
import com.rivanne.raft.Message.HeartbeatResponse;
import com.rivanne.raft.TestGroup.Packet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private final TestGroup group = TestGroup.startGroup(3);

  @Test
  void shouldReplicateProposalsOfOneFlushInThreeMessages() {
    group.getNode(0).proposeEntry("a");
    group.replicateCommand(0, "b");

    group.assertConverged("a", "b");
    assertThat(group.deliveredPackets)
        .filteredOn(packet -> packet.hasEndpoint(1))
        .extracting(packet -> packet.message().body())
        .hasExactlyElementsOfTypes(Append.class, AppendAccepted.class, CommitNotice.class);
  }

  @Test
  void shouldAnnounceTheCommitOfABatchOnlyInALaterMessage() {
    long index = group.getReplica(0).proposeBatch(new byte[] {'a'}, 1);
    group.deliverAll();

    assertThat(group.getReplica(0).getCommitIndex()).isEqualTo(index);
    assertThat(group.getReplica(1).getCommitIndex()).isLessThan(index);
    group.runUntil(() -> group.getReplica(1).getCommitIndex() == index);
    assertThat(group.deliveredPackets)
        .noneMatch(packet -> packet.message().body() instanceof CommitNotice);
  }

  @Test
  void shouldAnnounceTheCommitOfAnEntryThatABatchFollows() {
    long index = group.getReplica(0).proposeEntry(new byte[] {'a'});
    group.getReplica(0).proposeBatch(new byte[] {'b'}, 1);

    group.deliverAll();

    assertThat(group.getReplica(1).getCommitIndex()).isGreaterThanOrEqualTo(index);
  }

  @Test
  void shouldCountOnlyDurableCopies() {
    group.getNode(0).diskStalled = true;
    group.getNode(1).diskStalled = true;
    group.replicateCommand(0, "a");
    group.runUntilStable();
    assertThat(group.getAppliedCommands(0)).isEmpty();

    group.getNode(1).diskStalled = false;
    group.deliverAll();
    group.assertConverged("a");
  }

  @Test
  void shouldBoundBytesInFlightToStalledFollower() {
    String command = "x".repeat(TestGroup.MAX_IN_FLIGHT_BYTES / 4);
    group.getNode(2).diskStalled = true;
    long startIndex = group.getReplica(2).getLastIndex();
    for (int count = 0; count < 20; count++) {
      group.replicateCommand(0, command);
    }
    group.runUntilStable();
    assertThat(group.getReplica(2).getLastIndex()).isEqualTo(startIndex + 4);

    group.getNode(2).diskStalled = false;
    group.deliverAll();
    assertThat(group.getAppliedCommands(2)).hasSize(20);
  }

  @Test
  void shouldRecoverLostAppendsAndAcknowledgementsWithoutFurtherProposals() {
    group.blockPackets(
        packet -> packet.hasBodyType(packet.hasEndpoint(1) ? Append.class : AppendAccepted.class));
    group.replicateCommand(0, "a");
    group.healNetwork();
    group.runTicks(2 * HEARTBEAT_TICKS);

    group.assertConverged("a");
    assertThat(group.getReplica(0).getFollowers())
        .extracting(FollowerStatus::matchIndex)
        .containsOnly(2L);
  }

  @Test
  void shouldNeverApplyUncommittedEntriesFoundAtRestart() {
    group.isolateNodes(0);
    group.replicateCommand(0, "uncommitted");
    group.getNode(0).restartProcess();
    group.runUntilStable();
    assertThat(group.getReplica(0).getCommitIndex()).isZero();

    group.replicateCommand(group.getLeader().id, "a");
    group.healNetwork();
    group.runUntilStable();
    group.assertConverged("a");
  }

  @Test
  void shouldNotCommitEntryOfEarlierTermByCountingCopies() {
    String oversized = "x".repeat(TestGroup.MAX_APPEND_BYTES);
    group.blockPackets(packet -> packet.hasEndpoint(2) || packet.hasBodyType(AppendAccepted.class));
    group.replicateCommand(0, oversized);
    group.getNode(0).crashProcess();
    group.blockPackets(
        packet ->
            packet.message().body() instanceof Append append
                && append.entries().stream().anyMatch(entry -> entry.term() > 1));
    group.runUntilStable();

    assertThat(group.getReplica(1).getFollowers().getLast().matchIndex()).isEqualTo(2);
    assertThat(group.getAppliedCommands(1)).isEmpty();
  }

  @Test
  void shouldNotCountEquallyLongDivergentLogOfEarlierLeader() {
    group.isolateNodes(0);
    group.replicateCommand(0, "divergent 1");
    group.replicateCommand(0, "divergent 2");
    group.runUntilStable();
    int leaderId = group.getLeader().id;
    TestNode follower = group.getNode(leaderId == 1 ? 2 : 1);
    follower.diskStalled = true;
    group.replicateCommand(leaderId, "a");
    assertThat(group.getReplica(0).getLastIndex())
        .isEqualTo(group.getReplica(leaderId).getLastIndex());

    // The earlier leader answers heartbeats and probes, but receives no entry.
    group.blockPackets(
        packet -> packet.message().body() instanceof Append append && !append.entries().isEmpty());
    group.runUntilStable();
    assertThat(group.getReplica(0).getLeaderId()).isEqualTo(leaderId);
    assertThat(group.getAppliedCommands(leaderId)).isEmpty();

    group.healNetwork();
    group.runUntilStable();
    group.assertConverged("a");
  }

  @Test
  void shouldNotTakeSyncOfReplacedEntriesForSyncOfReplacement() {
    TestNode node = group.getNode(0);
    group.isolateNodes(0);
    node.diskStalled = true;
    group.replicateCommand(0, "replaced");
    group.runUntilStable();
    group.blockPackets(packet -> packet.hasEndpoint(0) && packet.hasBodyType(Append.class));
    group.runTicks(HEARTBEAT_TICKS);
    List.copyOf(group.blockedPackets).stream()
        .filter(packet -> packet.receiverId() == 0)
        .forEach(group::deliverPacket);
    node.flush();
    assertThat(node.replica.getEntryTerm(2)).isEqualTo(2);

    // Syncs the replaced entry and the new term, but not the replacement.
    node.diskStalled = false;
    node.syncWrites(2);
    node.diskStalled = true;
    group.deliverAll();

    assertThat(group.getLeader().replica.getFollowers().getFirst().matchIndex()).isLessThan(2);
  }

  @Test
  void shouldResumeFromSnapshotWhenEntriesAreCompacted() {
    group.isolateNodes(2);
    group.replicateCommand(0, "a");
    group.getNode(0).takeSnapshot();
    group.replicateCommand(0, "b");
    group.getNode(1).takeSnapshot();
    group.replicateCommand(0, "c");
    group.healNetwork();
    group.runUntilStable();
    assertThat(group.getReplica(0).getFollowers().getLast().needsSnapshot()).isTrue();

    assertThat(group.getNode(2).installSnapshotFrom(group.getNode(1))).isTrue();
    group.deliverAll();

    group.assertConverged("a", "b", "c");
  }

  @Test
  void shouldDiscardStoredEntriesThatDoNotContinueSnapshot() {
    group.isolateNodes(0);
    for (int count = 0; count < 5; count++) {
      group.replicateCommand(0, "divergent");
    }
    group.runUntilStable();
    TestNode leader = group.getLeader();
    leader.takeSnapshot();
    group.healNetwork();
    group.runUntilStable();

    // Crashes after the snapshot is durable and before the log reset is.
    assertThat(group.getNode(0).installSnapshotFrom(leader)).isTrue();
    group.getNode(0).restartProcess();

    assertThat(group.getReplica(0).getLastIndex()).isEqualTo(leader.disk.snapshotIndex);
  }

  @Test
  void shouldConfirmReadInOneRoundTrip() {
    long round = group.getReplica(0).requestRead();
    group.getNode(0).flush();
    assertThat(group.getReplica(0).getConfirmedReadRound()).isLessThan(round);

    group.deliverAll();
    assertThat(group.getReplica(0).getConfirmedReadRound()).isEqualTo(round);
    assertThat(group.getReplica(1).requestRead()).isEqualTo(RaftReplica.NOT_ACCEPTED);
  }

  @Test
  void shouldNotConfirmReadWithResponsesToEarlierHeartbeats() {
    group.blockPackets(packet -> packet.hasBodyType(HeartbeatResponse.class));
    group.getReplica(0).requestRead();
    group.deliverAll();
    List<Packet> earlierResponses = List.copyOf(group.blockedPackets);
    group.isolateNodes(0);
    group.getReplica(1).onPeerDisconnected(0);
    group.getReplica(2).onPeerDisconnected(0);
    group.deliverAll();
    group.replicateCommand(1, "a");

    long round = group.getReplica(0).requestRead();
    earlierResponses.forEach(group::deliverPacket);
    group.deliverAll();

    assertThat(group.getReplica(0).getConfirmedReadRound()).isEqualTo(round - 1);
  }

  @Test
  void shouldNotConfirmReadBeforeFirstCommitOfTerm() {
    group.blockPackets(packet -> packet.hasBodyType(AppendAccepted.class));
    group.getReplica(0).stepDown();
    group.deliverAll();

    assertThat(group.getReplica(1).requestRead()).isPositive();
    group.deliverAll();

    assertThat(group.getReplica(1).getConfirmedReadRound()).isZero();
  }
}
