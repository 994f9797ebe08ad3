package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.raft.Message.Append;
import com.rivanne.raft.TestGroup.Packet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica starts on the storage of a new group, which may have been formatted a second time. */
class BlankDiskTest {
  @Test
  void shouldRefuseTrustAfterAPeerHasReportedEntries() {
    TestGroup group = createGroupWithReformattedNode();
    group.runUntilStable();

    assertThat(group.getReplica(1).trustDisk()).isFalse();
    group.getNode(1).restartProcess();
    assertThat(group.getReplica(1).trustDisk()).isFalse();

    assertEntryIsKept(group);
  }

  @Test
  void shouldRefuseTrustBeforeAnyPeerHasAnswered() {
    TestGroup group = createGroupWithReformattedNode();
    assertThat(group.getReplica(1).trustDisk()).isFalse();

    assertEntryIsKept(group);
  }

  @Test
  void shouldRefuseTrustIfTheOnlyReachablePeerHasNoEntry() {
    var group = new TestGroup(3, 1);
    group.nodes.forEach(TestNode::start);
    group.blockPackets(packet -> packet.hasBodyType(Append.class));
    group.runUntil(() -> !group.getLeaderIds().isEmpty());
    int leaderId = group.getLeader().id;
    int reformattedId = (leaderId + 1) % 3;
    group.healNetwork();
    group.isolateNodes((leaderId + 2) % 3);
    group.runUntilStable();
    group.replicateCommand(leaderId, "a");
    group.getNode(leaderId).crashProcess();
    group.getNode(reformattedId).restartFormatted();
    group.healNetwork();
    group.runUntilStable();

    assertThat(group.getReplica(reformattedId).trustDisk()).isFalse();
  }

  @Test
  void shouldHaltIfAMajorityWasFormattedAgain() {
    TestGroup group = createGroupWithReformattedNode();
    group.getNode(0).restartFormatted();
    group.runUntilStable();

    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getReplica(1).getStatus().waitReason()).isEqualTo(WaitReason.MAJORITY_DAMAGED);
  }

  @Test
  void shouldHaltIfAReformattedReplicaRestartsBeforeItReachesAPeerWithEntries() {
    TestGroup group = createGroupWithReformattedNode();
    group.runUntilStable();
    group.isolateNodes(2);
    group.getNode(0).restartFormatted();
    group.runUntilStable();
    group.getNode(0).restartProcess();

    group.healNetwork();
    group.runUntilStable();

    assertThat(group.getLeaderIds()).isEmpty();
  }

  @Test
  void shouldCreateAGroupOnlyOnceEveryVoterHasStarted() {
    var group = new TestGroup(3, 1);
    for (TestNode node : group.nodes.subList(0, 2)) {
      node.start();
      group.runUntilStable();
      assertThat(node.replica.trustDisk()).isFalse();
      assertThat(node.replica.getStatus().waitReason()).isEqualTo(WaitReason.NEW_GROUP);
    }
    group.getNode(0).restartProcess();
    group.getNode(2).start();
    group.runUntilStable();

    group.replicateCommand(group.getLeader().id, "a");
    group.runUntilStable();
    group.assertConverged("a");
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void shouldCreateAGroupOnlyWithAFormattedMajority(int unformattedCount, boolean isExpected) {
    var group = new TestGroup(3, 1);
    group.nodes.forEach(TestNode::start);
    group.nodes.subList(0, unformattedCount).forEach(TestNode::restartEmpty);
    group.runUntilStable();

    assertThat(group.getLeaderIds()).hasSize(isExpected ? 1 : 0);
  }

  @Test
  void shouldCreateAGroupAfterAPowerLossAtAnyMessageOfItsFirstElection() {
    boolean hadLeader = false;
    for (int packetCount = 0; !hadLeader; packetCount++) {
      var group = new TestGroup(3, 1);
      int maxPacketCount = packetCount;
      group.blockPackets(_ -> group.deliveredPackets.size() >= maxPacketCount);
      group.nodes.forEach(TestNode::start);
      group.deliverAll();
      hadLeader = !group.getLeaderIds().isEmpty();

      group.nodes.forEach(TestNode::restartProcess);
      group.healNetwork();
      group.runUntilStable();

      group.assertConverged();
    }
  }

  @Test
  void shouldIgnoreReportsOfTerm0ThatAnEarlierBootReceived() {
    var group = new TestGroup(3, 1);
    group.nodes.forEach(TestNode::start);
    group.runUntilStable();
    List<Packet> oldPackets =
        group.deliveredPackets.stream().filter(packet -> packet.message().term() == 0).toList();
    group.isolateNodes(1);
    group.getNode(1).restartFormatted();

    for (Packet packet : oldPackets) {
      group.deliverPacket(packet);
      group.deliverAll();
    }

    assertThat(group.getReplica(1).trustDisk()).isFalse();
  }

  @Test
  void shouldResumeIfOnlyTheFirstLeaderHasAnEntry() {
    var group = new TestGroup(3, 1);
    group.blockPackets(packet -> packet.hasBodyType(Append.class));
    group.nodes.forEach(TestNode::start);
    group.runUntil(() -> !group.getLeaderIds().isEmpty());

    group.getLeader().restartProcess();
    group.healNetwork();
    group.runUntilStable();

    group.assertConverged();
  }

  /** Nodes 0 and 1 commit an entry. Node 0 then crashes, and node 1 is formatted again. */
  private static TestGroup createGroupWithReformattedNode() {
    TestGroup group = TestGroup.startGroup(3);
    group.isolateNodes(2);
    group.replicateCommand(0, "a");
    group.getNode(0).crashProcess();
    group.getNode(1).restartFormatted();
    group.healNetwork();
    return group;
  }

  private static void assertEntryIsKept(TestGroup group) {
    group.runUntilStable();
    assertThat(group.getLeaderIds()).isEmpty();

    group.getNode(0).start();
    group.runUntilStable();
    group.assertConverged("a");
  }
}
