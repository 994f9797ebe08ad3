package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two processes run as one node, and each peer is connected to one of them at a time. */
class DuplicateProcessTest {
  private static final long SEED_COUNT = Long.getLong("raft.seedCount", 300);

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
  void shouldRefuseTheEarlierProcessAfterItsBootIdHasBeenEvicted() {
    admitDuplicate();
    for (int round = 0; round < 2 * RetiredBoots.MAX_BOOTS_PER_NODE; round++) {
      restartProcess(group.duplicate);
    }

    assertOriginalCompletesNoQuorum();
  }

  @Test
  void shouldKeepASingleProcessAfterAMajorityIsTrusted() {
    assertProcessSurvivesTrust(3);
  }

  @Test
  @ExpectedToFail(
      value = "The sequences of retired boots restart at 0 after a trusted start",
      withExceptions = RetiredBootException.class)
  void shouldKeepASingleProcessAfterACrashLoopAndATrustedStart() {
    assertProcessSurvivesTrust(RetiredBoots.MAX_BOOTS_PER_NODE + 3);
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

  /** Node 4 keeps its memory of node 0's boots while the others restart without it. */
  private static void assertProcessSurvivesTrust(int restartCount) {
    TestGroup ledger = TestGroup.startGroup(5);
    for (int round = 0; round < restartCount; round++) {
      ledger.getNode(0).restartProcess();
      ledger.runUntilStable();
    }
    ledger.isolateNodes(4);
    IntStream.range(0, 4).forEach(id -> ledger.getNode(id).restartProcess());
    IntStream.range(0, 4).forEach(id -> ledger.getReplica(id).trustDisk());
    ledger.runUntilStable();
    ledger.getNode(0).restartProcess();
    ledger.runUntilStable();

    ledger.healNetwork();
    ledger.runUntilStable();

    assertThat(ledger.getNode(0).isUp()).isTrue();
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
  private void assertOriginalCompletesNoQuorum() {
    group.getLeader().replica.transferLeadership(0);
    group.runUntilStable();
    group.isolateNodes(1);
    group.replicateCommand(0, "a");
    assertThat(group.getAppliedCommands(0)).containsExactly("a");

    connectToDuplicate(0);
    group.isolateNodes(0);
    group.runUntilStable();
    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getNode(2).isUp()).isFalse();

    connectToDuplicate(0, 1);
    group.healNetwork();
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

  private void restartProcess(TestNode node) {
    node.restartProcess();
    group.runUntilStable();
  }

  private void connectToDuplicate(int... peerIds) {
    group.duplicatePeerIds.clear();
    IntStream.of(peerIds).forEach(group.duplicatePeerIds::set);
  }
}
