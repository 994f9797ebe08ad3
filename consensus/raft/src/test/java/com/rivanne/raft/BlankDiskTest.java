package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.raft.Message.Append;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void shouldRevokeTrustWhenAPeerReportsEntries() {
    TestGroup group = createGroupWithReformattedNode();
    group.getReplica(1).trustDisk();

    assertEntryIsKept(group);
  }

  @Test
  @ExpectedToFail(
      value = "No reachable peer has an entry that shows the second format",
      withExceptions = AssertionError.class)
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
    reformatNode(group, reformattedId);
    group.healNetwork();
    group.runUntilStable();

    assertThat(group.getReplica(reformattedId).trustDisk()).isFalse();
  }

  @Test
  void shouldHaltIfAMajorityWasFormattedAgain() {
    TestGroup group = createGroupWithReformattedNode();
    reformatNode(group, 0);
    group.runUntilStable();

    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getReplica(1).getStatus().waitReason()).isEqualTo(WaitReason.MAJORITY_DAMAGED);
  }

  @Test
  @ExpectedToFail(
      value = "A replica that has stored a term of a peer without entries is no longer blank",
      withExceptions = AssertionError.class)
  void shouldHaltIfAReformattedReplicaRestartsBeforeItReachesAPeerWithEntries() {
    TestGroup group = createGroupWithReformattedNode();
    group.runUntilStable();
    group.isolateNodes(2);
    reformatNode(group, 0);
    group.runUntilStable();
    group.getNode(0).restartProcess();

    group.healNetwork();
    group.runUntilStable();

    assertThat(group.getLeaderIds()).isEmpty();
  }

  @Test
  void shouldStartANewGroupByTrustAndAdmitALateReplica() {
    var group = new TestGroup(3, 1);
    for (TestNode node : group.nodes) {
      node.start();
      assertThat(node.replica.trustDisk()).isTrue();
      group.runUntilStable();
      assertThat(group.getLeaderIds()).hasSize(Math.min(node.id, 1));
    }

    group.replicateCommand(group.getLeader().id, "a");
    group.runUntilStable();
    group.assertConverged("a");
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
    reformatNode(group, 1);
    group.healNetwork();
    return group;
  }

  private static void reformatNode(TestGroup group, int nodeId) {
    group
        .getNode(nodeId)
        .restartFrom(StoredState.createEmpty(HardState.forNewGroup(group.initialVoterIds)));
  }

  private static void assertEntryIsKept(TestGroup group) {
    group.runUntilStable();
    assertThat(group.getLeaderIds()).isEmpty();

    group.getNode(0).start();
    group.runUntilStable();
    group.assertConverged("a");
  }
}
