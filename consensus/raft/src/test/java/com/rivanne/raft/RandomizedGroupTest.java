package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a fixed range of seeds. {@code -Draft.seedCount=N} extends the range. */
class RandomizedGroupTest {
  private static final long SEED_COUNT = Long.getLong("raft.seedCount", 300);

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
            .map(seed -> runSeed(2, spareCount, seed).damages())
            .sum();

    assertThat(damageCount).isGreaterThan(SEED_COUNT);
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
