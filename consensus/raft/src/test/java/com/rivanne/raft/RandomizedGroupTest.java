package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs a fixed range of seeds. {@code -Draft.seedCount=N} extends the range. */
class RandomizedGroupTest {
  private static final long SEED_COUNT = Long.getLong("raft.seedCount", 300);
  // With two voters and two spare nodes, this seed runs as an expected failure.
  private static final long BLANK_DISK_SEED = 169;

  private record Coverage(
      long entries, long leaders, long reads, long damages, long snapshots, long voterSets) {
    Coverage add(Coverage other) {
      return new Coverage(
          entries + other.entries,
          leaders + other.leaders,
          reads + other.reads,
          damages + other.damages,
          snapshots + other.snapshots,
          voterSets + other.voterSets);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "5, 0", "3, 2"})
  void shouldStaySafeUnderFaultsAndProgressAfterHealing(int size, int spareCount) {
    Coverage total =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> runSeed(size, spareCount, seed))
            .reduce(Coverage::add)
            .orElseThrow();

    assertThat(total.entries()).isGreaterThan(30 * SEED_COUNT);
    assertThat(total.leaders()).isGreaterThan(5 * SEED_COUNT);
    assertThat(total.reads()).isGreaterThan(10 * SEED_COUNT);
    assertThat(total.damages()).isGreaterThan(5 * SEED_COUNT);
    assertThat(total.snapshots()).isGreaterThan(2 * SEED_COUNT);
    assertThat(total.voterSets()).isGreaterThanOrEqualTo(spareCount * SEED_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"0", "2"})
  void shouldTolerateOneLostDiskOfTwoVoters(int spareCount) {
    long damageCount =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .filter(seed -> spareCount == 0 || seed != BLANK_DISK_SEED)
            .map(seed -> runSeed(2, spareCount, seed).damages())
            .sum();

    assertThat(damageCount).isGreaterThan(SEED_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "A disk from before the first election counts as empty",
      withExceptions = AssertionError.class)
  void shouldTolerateADiskFromBeforeTheFirstElectionDuringAChangeOfTwoVoters() {
    assertThat(runSeed(2, 2, BLANK_DISK_SEED).damages()).isPositive();
  }

  /** The expected failure of {@code BLANK_DISK_SEED} would also accept a safety violation. */
  @Test
  void shouldHaltWithoutASafetyViolationOnADiskFromBeforeTheFirstElection() {
    assertThatThrownBy(() -> runSeed(2, 2, BLANK_DISK_SEED))
        .hasMessageContaining("leaders of")
        .hasMessageContaining("MAJORITY_DAMAGED");
  }

  private static Coverage runSeed(int size, int spareCount, long seed) {
    RandomizedGroupRun run = new RandomizedGroupRun(size, spareCount, seed);
    try {
      run.run();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed " + seed + " with " + size + " replicas: " + failure, failure);
    }
    SafetyChecker checker = run.group.checker;
    return new Coverage(
        checker.getCommittedCount(),
        checker.getLeaderCount(),
        checker.confirmedReadCount,
        run.damageCount,
        run.installedSnapshotCount,
        run.getVoterSetCount());
  }
}
