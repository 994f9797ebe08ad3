package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.rivanne.raft.TestGroup.Packet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes run as one node, and each peer is connected to one of them at a time. */
class DuplicateProcessTest {
  private static final long SEED_COUNT = Long.getLong("raft.seedCount", 300);
  private static final int CRASH_LOOP_RESTART_COUNT = 64;

  private final TestGroup group = TestGroup.startGroup(3);

  @Test
  void shouldKeepAnEntryThatOnlyTheLaterProcessAcknowledged() {
    admitDuplicate();

    assertOriginalCompletesNoQuorum();
  }

  @Test
  void shouldRefuseTheEarlierProcessAfterEveryOtherHasRestarted() {
    admitDuplicate();
    for (int round = 0; round < 3; round++) {
      restartProcess(group.duplicate);
      restartProcess(group.getNode(0));
      restartProcess(group.getNode(1));
    }

    assertOriginalCompletesNoQuorum();
  }

  @Test
  void shouldKeepAnEntryAfterAllOtherProcessesHaveRestartedTogether() {
    admitDuplicate();
    List.of(group.duplicate, group.getNode(0), group.getNode(1)).forEach(TestNode::restartProcess);
    group.runUntilStable();

    assertOriginalCompletesNoQuorum();
  }

  @Test
  void shouldKeepAnEntryIfTheEarlierProcessReachesOnlyPeersThatHaveRestartedAgain() {
    TestGroup ledger = createLedgerWithForgottenProcess();

    // Both sides have three voters, so either may commit, but not both.
    ledger.blockPackets(
        packet -> !packet.hasEndpoint(4) && packet.senderId() < 2 != packet.receiverId() < 2);
    ledger.getLiveNodes().forEach(node -> node.proposeEntry("a"));
    ledger.runUntilStable();

    assertThat(ledger.getLeaderIds()).hasSizeLessThan(2);
    assertThat(ledger.getLiveNodes())
        .filteredOn(node -> node.id == 4 && node.replica.getTrust() == Trust.TRUSTED)
        .hasSizeLessThan(2);

    ledger.duplicatePeerIds.clear();
    ledger.healNetwork();
    ledger.runUntilStable();
    assertThat(ledger.getLeaderIds()).hasSize(1);
  }

  @Test
  void shouldKeepALeaderAfterRestartedPeersReachAForgottenProcess() {
    TestGroup ledger = createLedgerWithForgottenProcess();

    assertThat(ledger.getLeaderIds()).hasSize(1);
  }

  @Test
  void shouldStopAProcessThatContendsForOnePeerWithoutAQuorum() {
    group.startDuplicate(2);
    for (int round = 0; round < 3; round++) {
      group.duplicatePeerIds.flip(1);
      group.getReplica(1).onPeerConnected(2);
      group.runTicks(TestGroup.HEARTBEAT_TICKS);
    }

    assertThat(group.duplicate.isUp()).isFalse();
    connectToDuplicate();
    group.runUntilStable();
    group.assertConverged();
    assertThat(group.getNode(2).isUp()).isTrue();
  }

  @Test
  void shouldKeepOneProcessOfANodeThatHostsTwoGroups() {
    // The duplicate reaches both peers of one group, and contends for one peer of the other.
    admitDuplicate();
    TestGroup contendedGroup = TestGroup.startGroup(3);
    contendedGroup.startDuplicate(2);
    for (int round = 0; round < 3; round++) {
      contendedGroup.duplicatePeerIds.flip(1);
      contendedGroup.getReplica(1).onPeerConnected(2);
      contendedGroup.runTicks(TestGroup.HEARTBEAT_TICKS);
    }

    // An exit in one group ends the process in both, and its peers reconnect to the original.
    if (!contendedGroup.duplicate.isUp()) {
      group.duplicate.crashProcess();
      connectToDuplicate();
      List.of(0, 1).forEach(peerId -> group.getReplica(peerId).onPeerConnected(2));
    }
    group.runUntilStable();

    boolean isOriginalUp = group.getNode(2).isUp() && contendedGroup.getNode(2).isUp();
    boolean isDuplicateUp = group.duplicate.isUp() && contendedGroup.duplicate.isUp();
    assertThat(List.of(isOriginalUp, isDuplicateUp)).contains(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 20})
  void shouldStopTheSupersededProcessWhenItReturnsToAllPeers(int heldTicks) {
    admitDuplicate();

    for (int round = 0; round < 6; round++) {
      reconnectPeers(group, 0, 1);
      group.runTicks(heldTicks);
    }

    assertThat(group.duplicate.isUp()).isTrue();
    assertThat(group.getNode(2).isUp()).isFalse();
  }

  @Test
  void shouldKeepTheOriginalIfTheProcessThatSupersededItHasEnded() {
    admitDuplicate();
    group.duplicate.crashProcess();

    connectToDuplicate();
    group.runUntilStable();

    assertThat(group.getNode(2).isUp()).isTrue();
    group.assertConverged();
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void shouldStopOneOfTwoProcessesThatDismissEachOther(long originalId, long duplicateId) {
    TestGroup otherGroup = TestGroup.startGroup(3);
    var original = new ProcessArbiter(100 + originalId);
    var duplicate = new ProcessArbiter(100 + duplicateId);
    List<TestGroup> groups = List.of(group, otherGroup);
    for (TestGroup each : groups) {
      each.getNode(2).resumeProcess(original);
      each.startDuplicate(2);
      each.duplicate.resumeProcess(duplicate);
    }
    // One group counts the duplicate, and the other counts the original.
    connectToDuplicate(0, 1);
    groups.forEach(TestGroup::runUntilStable);

    for (int round = 0; round < 6; round++) {
      groups.forEach(each -> reconnectPeers(each, 1));
    }

    assertThat(groups.stream().allMatch(each -> each.getNode(2).isUp()))
        .isEqualTo(originalId > duplicateId);
    assertThat(groups.stream().allMatch(each -> each.duplicate.isUp()))
        .isEqualTo(duplicateId > originalId);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 50})
  void shouldStopOneOfTwoProcessesThatTakeAllPeersInTurn(int heldTicks) {
    group.startDuplicate(2);
    for (int round = 0; round < 4; round++) {
      reconnectPeers(group, 0, 1);
      group.runTicks(heldTicks);
    }

    assertThat(group.getNode(2).isUp()).isNotEqualTo(group.duplicate.isUp());
  }

  @Test
  void shouldConvergeAfterAForgottenProcessHasRestartedAlone() {
    TestGroup ledger = createLedgerWithForgottenProcess();

    ledger.duplicate.crashProcess();
    ledger.duplicatePeerIds.clear();
    ledger.getNode(4).restartProcess();

    assertConvergenceAfterHealing(ledger);
  }

  @Test
  void shouldKeepAnEntryIfALearnerWasDisconnectedWhenTheLaterProcessStarted() {
    assertMovedGroupKeepsEntry(_ -> false);
  }

  @Test
  void shouldKeepAnEntryIfALearnerReceivesHeartbeatsButNoHandshakesDuringAMove() {
    assertMovedGroupKeepsEntry(
        packet -> packet.hasEndpoint(3) && packet.hasBodyType(Message.Handshake.class));
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "3, 1", "3, 2", "5, 2"})
  void shouldStaySafeAfterAllOtherProcessesHaveRestartedTogether(int size, int spareCount) {
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(
            seed ->
                assertThatCode(new ForgottenProcessRun(size, spareCount, seed)::run)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  @Test
  void shouldElectALeaderAfterAPeerNamesAnEarlierBoot() {
    TestGroup ledger = TestGroup.startLedgerWithUnknownBoot();
    List.of(1, 2).forEach(id -> ledger.getNode(id).crashProcess());

    ledger.healNetwork();
    ledger.runUntilStable();

    assertThat(ledger.getLeaderIds()).hasSize(1);
  }

  @Test
  void shouldRecoverByTrustAfterAPeerNamesAnEarlierBoot() {
    TestGroup ledger = TestGroup.startLedgerWithUnknownBoot();
    List.of(1, 2).forEach(id -> ledger.getNode(id).crashProcess());
    ledger.healNetwork();
    ledger.runUntilStable();

    ledger.getReplica(0).trustDisk();

    assertConvergenceAfterHealing(ledger);
  }

  @Test
  void shouldRefuseTheEarlierProcessAfterACrashLoopOfTheLaterOne() {
    admitDuplicate();
    for (int round = 0; round < 2 * CRASH_LOOP_RESTART_COUNT; round++) {
      restartProcess(group.duplicate);
    }

    assertOriginalCompletesNoQuorum();
  }

  @Test
  void shouldKeepASingleProcessAfterAMajorityIsTrusted() {
    assertProcessSurvivesTrust(3);
  }

  @Test
  void shouldKeepASingleProcessAfterACrashLoopAndATrustedStart() {
    assertProcessSurvivesTrust(CRASH_LOOP_RESTART_COUNT + 3);
  }

  @Test
  void shouldKeepASingleProcessThatOnlyTrustedPeersHaveAdmitted() {
    TestGroup ledger = createLedgerWithIsolatedNode(CRASH_LOOP_RESTART_COUNT + 3);
    IntStream.range(1, 4).forEach(id -> ledger.getReplica(id).trustDisk());
    ledger.runUntilStable();

    assertConvergenceAfterHealing(ledger);
  }

  @Test
  void shouldKeepASingleProcessWhoseDiskWasWipedAfterATrustedStart() {
    TestGroup ledger = TestGroup.startGroup(5);
    ledger.isolateNodes(0, 4);
    for (int round = 0; round < 3; round++) {
      ledger.getNode(0).restartProcess();
      ledger.runUntilStable();
    }
    ledger.getReplica(0).trustDisk();
    ledger.runUntilStable();
    ledger.isolateNodes(4);
    ledger.getNode(0).restartEmpty();
    ledger.runUntilStable();

    assertConvergenceAfterHealing(ledger);
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "5, 0", "3, 2"})
  void shouldStaySafeUnderRandomFaults(int size, int spareCount) {
    long retirementCount =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .map(seed -> runSeed(size, spareCount, seed))
            .sum();

    assertThat(retirementCount).isGreaterThan(SEED_COUNT);
  }

  /** Nodes 0 and 1 reach the duplicate of node 4. The others restart again, and reach node 4. */
  private static TestGroup createLedgerWithForgottenProcess() {
    TestGroup ledger = TestGroup.startGroup(5);
    ledger.duplicatePeerIds.set(0, 4);
    ledger.startDuplicate(4);
    IntStream.range(0, 4).forEach(id -> ledger.getNode(id).restartProcess());
    ledger.runUntilStable();
    for (int id : List.of(2, 3)) {
      ledger.duplicatePeerIds.clear(id);
      ledger.getNode(id).restartProcess();
      ledger.runUntilStable();
    }
    return ledger;
  }

  /** Node 3 replaces node 1, and reaches only the earlier process of node 2. */
  private static void assertMovedGroupKeepsEntry(Predicate<Packet> isLostDuringMove) {
    TestGroup shard = TestGroup.startGroup(3, 1);
    shard.getNode(3).diskStalled = true;
    shard.getReplica(0).requestPlacement(new Placement(1, List.of(0, 2, 3)));
    shard.runUntilStable();
    shard.isolateNodes(2);
    shard.nodes.subList(0, 2).forEach(TestNode::restartProcess);
    shard.runUntilStable();

    shard.isolateNodes(3);
    shard.duplicatePeerIds.set(0, 2);
    shard.startDuplicate(2);
    shard.runUntilStable();
    shard.getNode(3).diskStalled = false;
    shard.blockPackets(
        isLostDuringMove.or(packet -> packet.hasEndpoint(2) && packet.hasEndpoint(3)));
    shard.runUntil(() -> shard.getReplica(3).getMembership().getPeerIds(3).size() == 2);

    shard.blockPackets(packet -> packet.hasEndpoint(3) && !packet.hasEndpoint(2));
    shard.getNode(0).proposeEntry("a");
    shard.runUntilStable();

    assertThat(shard.getLeaderIds()).hasSizeLessThan(2);
  }

  private static void assertProcessSurvivesTrust(int restartCount) {
    TestGroup ledger = createLedgerWithIsolatedNode(restartCount);
    IntStream.range(0, 4).forEach(id -> ledger.getReplica(id).trustDisk());
    ledger.runUntilStable();
    ledger.getNode(0).restartProcess();
    ledger.runUntilStable();

    assertConvergenceAfterHealing(ledger);
  }

  /** Node 4 keeps its memory of node 0's boots while the others restart without it. */
  private static TestGroup createLedgerWithIsolatedNode(int restartCount) {
    TestGroup ledger = TestGroup.startGroup(5);
    for (int round = 0; round < restartCount; round++) {
      ledger.getNode(0).restartProcess();
      ledger.runUntilStable();
    }
    ledger.isolateNodes(4);
    IntStream.range(0, 4).forEach(id -> ledger.getNode(id).restartProcess());
    return ledger;
  }

  private static void assertConvergenceAfterHealing(TestGroup ledger) {
    ledger.healNetwork();
    ledger.runUntilStable();

    assertThat(ledger.getNode(0).isUp()).isTrue();
    ledger.replicateCommand(ledger.getLeader().id, "a");
    ledger.runUntilStable();
    ledger.assertConverged("a");
  }

  private static int runSeed(int size, int spareCount, long seed) {
    var run = new RandomizedGroupRun(size, spareCount, seed);
    try {
      run.runWithDuplicate();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed " + seed + ": " + failure, failure);
    }
    return run.group.retirementCount;
  }

  /** The leader commits with the duplicate. The third replica then reaches only the original. */
  private void assertOriginalElectsNoLeader() {
    group.getLeader().replica.transferLeadership(0);
    group.runUntilStable();
    group.isolateNodes(1);
    group.replicateCommand(0, "a");
    assertThat(group.getAppliedCommands(0)).containsExactly("a");

    connectToDuplicate(0);
    group.isolateNodes(0);
    group.runUntilStable();
    assertThat(group.getLeaderIds()).isEmpty();
  }

  private void assertOriginalCompletesNoQuorum() {
    assertOriginalElectsNoLeader();
    assertThat(group.getReplica(2).getStatus().waitReason()).isEqualTo(WaitReason.HANDSHAKE);

    // The original exits once the duplicate has shown, through node 1, that it still runs.
    connectToDuplicate(0, 1);
    group.healNetwork();
    group.runUntilStable();
    connectToDuplicate(0);
    group.runTicks(TestGroup.HEARTBEAT_TICKS);
    assertThat(group.getNode(2).isUp()).isFalse();

    connectToDuplicate(0, 1);
    group.runUntilStable();
    assertThat(group.getAppliedCommands(1)).containsExactly("a");
    assertThat(group.duplicate.isUp()).isTrue();
  }

  private void admitDuplicate() {
    connectToDuplicate(0, 1);
    group.startDuplicate(2);
    group.runUntilStable();
    assertThat(group.duplicate.replica.getTrust()).isEqualTo(Trust.TRUSTED);
  }

  /** Connects each of {@code peerIds} to the other process of node 2. */
  private static void reconnectPeers(TestGroup shard, int... peerIds) {
    for (int peerId : peerIds) {
      shard.duplicatePeerIds.flip(peerId);
      shard.getReplica(peerId).onPeerConnected(2);
    }
    shard.deliverAll();
  }

  private void restartProcess(TestNode node) {
    node.restartProcess();
    group.runUntilStable();
  }

  private void connectToDuplicate(int... peerIds) {
    group.duplicatePeerIds.clear();
    IntStream.of(peerIds).forEach(group.duplicatePeerIds::set);
  }
}
