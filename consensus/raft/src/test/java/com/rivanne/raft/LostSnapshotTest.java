package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void shouldHaltBesideAnEmptyDiskIfTheThirdReplicaLacksAnEntry() {
    group.isolateNodes(2);
    group.replicateCommand(0, "a");

    loseSnapshot(0);
    group.getNode(1).restartEmpty();
    group.healNetwork();
    group.runUntilStable();

    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getReplica(0).getStatus().waitReason()).isEqualTo(WaitReason.MAJORITY_DAMAGED);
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
