package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica whose snapshot is corrupt, while its hard state and its log are intact. */
class LostSnapshotTest {
  private static final long SEED_COUNT = Long.getLong("raft.seedCount", 300);

  private final TestGroup group = TestGroup.startGroup(3);

  @Test
  void shouldElectALeaderBesideAnEmptyDiskIfTheThirdReplicaHasEveryEntry() {
    group.replicateCommand(0, "a");

    loseSnapshot(0);
    group.getNode(1).restartEmpty();
    group.runUntilStable();

    group.assertConverged("a");
  }

  @Test
  void shouldElectALeaderAfterTwoReplicasHaveLostTheirSnapshots() {
    group.replicateCommand(0, "a");

    loseSnapshot(0);
    loseSnapshot(1);
    group.runUntilStable();

    group.assertConverged("a");
  }

  @Test
  void shouldKeepAnEntryBesideAnEmptyDiskIfTheThirdReplicaLacksIt() {
    group.isolateNodes(2);
    group.replicateCommand(0, "a");

    loseSnapshot(0);
    group.getNode(1).restartEmpty();
    group.healNetwork();
    group.runUntilStable();

    group.assertConverged("a");
  }

  @Test
  void shouldKeepAnEntryBesideAnOldDiskIfTheThirdReplicaLacksIt() {
    StoredState backup = group.getNode(1).disk.copyState();
    group.isolateNodes(2);
    group.replicateCommand(0, "a");

    loseSnapshot(0);
    group.getNode(1).restartFrom(backup);
    group.healNetwork();
    group.runUntilStable();

    group.assertConverged("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldHaltIfOnlyTheLostSnapshotHasAnEntry(boolean isOtherDiskEmpty) {
    StoredState backup = group.getNode(1).disk.copyState();
    group.isolateNodes(2);
    group.replicateCommand(0, "a");
    group.getNode(0).takeSnapshot();
    group.getNode(0).disk.resetLog(group.getNode(0).disk.snapshotIndex);

    loseSnapshot(0);
    if (isOtherDiskEmpty) {
      group.getNode(1).restartEmpty();
    } else {
      group.getNode(1).restartFrom(backup);
    }
    group.healNetwork();
    group.runUntilStable();

    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getReplica(0).getStatus().waitReason()).isEqualTo(WaitReason.MAJORITY_DAMAGED);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void shouldElectALeaderAfterAllRebootIfTheLostLogHasUncommittedEntries(int voterCount) {
    TestGroup rebooted = TestGroup.startGroup(voterCount);
    TestNode leader = rebooted.getNode(0);
    rebooted.isolateNodes(0);
    String[] commands =
        IntStream.range(0, 50).mapToObj("command %d"::formatted).toArray(String[]::new);
    Stream.of(commands).forEach(leader::proposeEntry);
    leader.flush();
    leader.syncWrites(Integer.MAX_VALUE);

    rebooted.nodes.forEach(TestNode::restartProcess);
    leader.restartFrom(leader.disk.copyStateWithoutSnapshot());
    rebooted.healNetwork();
    rebooted.runUntilStable();

    rebooted.assertConverged(commands);
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "5, 0", "3, 2"})
  void shouldStaySafeIfSnapshotsAreLostBesideOtherFaults(int size, int spareCount) {
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(
            seed ->
                assertThatCode(new RandomizedGroupRun(size, spareCount, seed)::runWithLostSnapshots)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  private void loseSnapshot(int nodeId) {
    TestNode node = group.getNode(nodeId);
    node.restartFrom(node.disk.copyStateWithoutSnapshot());
  }
}
