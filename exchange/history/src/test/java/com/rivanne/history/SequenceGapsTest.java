package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each new shard stands for one restore of the same backup. */
class SequenceGapsTest {
  private static final Instant FIRST_RESTORE = Instant.parse("2027-03-01T00:00:00Z");
  // The time in which the clock of a restore advances by the gap of one recovery.
  private static final long GAP_DURATION_S = 1 << 19;
  private static final long SEQUENCES_PER_HOUR = 3600L << 17;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void shouldNotRestoreIntoTheSequencesOfAnEarlierRestoreThatWasRecovered(int recoveryCount) {
    long recoveredSequence = restoreShard(FIRST_RESTORE, recoveryCount).getLastSequence();

    Instant laterTime = FIRST_RESTORE.plusSeconds(recoveryCount * GAP_DURATION_S);
    long laterSequence = restoreShard(laterTime, 0).getLastSequence();

    assertThat(Math.abs(recoveredSequence - laterSequence)).isGreaterThan(1L << 46);
  }

  @Test
  void shouldKeepTheOrderOfTwoRestoresThatWereBothRecovered() {
    long firstSequence = restoreShard(FIRST_RESTORE, 1).getLastSequence();

    long laterSequence = restoreShard(FIRST_RESTORE.plusSeconds(3600), 1).getLastSequence();

    assertThat(laterSequence - firstSequence).isEqualTo(SEQUENCES_PER_HOUR);
  }

  @Test
  void shouldNotRecoverIntoTheSequencesOfAnEarlierRestoreThatWasRecoveredTwice() {
    long firstSequence = restoreShard(FIRST_RESTORE, 2).getLastSequence();

    long laterSequence =
        restoreShard(FIRST_RESTORE.plusSeconds(GAP_DURATION_S), 1).getLastSequence();

    assertThat(Math.abs(firstSequence - laterSequence)).isGreaterThan(SEQUENCES_PER_HOUR);
  }

  @Test
  void shouldNotRestoreABackupOfARecoveredRestoreIntoAnEarlierRestoreThatWasRecovered() {
    ShardHistory first = restoreShard(FIRST_RESTORE, 1);
    ShardHistory later = restoreShard(FIRST_RESTORE, 1);
    Instant firstTime = FIRST_RESTORE.plusSeconds(3600);
    applyRestore(first, 3, firstTime);
    first.skipSequences(RestoreRounds.markAsRecovery(4));

    applyRestore(later, 3, firstTime.plusSeconds(GAP_DURATION_S));

    assertThat(Math.abs(first.getLastSequence() - later.getLastSequence()))
        .isGreaterThan(SEQUENCES_PER_HOUR);
  }

  @Test
  void shouldSeparateRestoresWithinAYearForUpToTenRecoveries() {
    Instant laterTime = FIRST_RESTORE.plus(365, ChronoUnit.DAYS);
    for (int recoveryCount = 1; recoveryCount <= 10; recoveryCount++) {
      assertThat(restoreShard(FIRST_RESTORE, recoveryCount).getLastSequence())
          .isGreaterThan(
              restoreShard(laterTime, recoveryCount - 1).getLastSequence() + SEQUENCES_PER_HOUR);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void shouldRestoreBelowARecoveryThatFollowedTheBackup(int earlierRecoveryCount) {
    long lostSequence = restoreShard(FIRST_RESTORE, earlierRecoveryCount + 1).getLastSequence();
    ShardHistory restored = restoreShard(FIRST_RESTORE, earlierRecoveryCount);

    applyRestore(restored, 2 + earlierRecoveryCount, FIRST_RESTORE.plus(330, ChronoUnit.DAYS));

    assertThat(restored.getLastSequence() + SEQUENCES_PER_HOUR).isLessThan(lostSequence);
  }

  @Test
  @ExpectedToFail("A second recovery skips as many sequences as a restore's clock does in 394 days")
  void shouldNotRecoverIntoTheSequencesOfARestoreThatWasRecoveredTwiceOverAYearEarlier() {
    long firstSequence = restoreShard(FIRST_RESTORE, 2).getLastSequence();

    long laterSequence =
        restoreShard(FIRST_RESTORE.plusSeconds(65 * GAP_DURATION_S), 1).getLastSequence();

    assertThat(Math.abs(firstSequence - laterSequence)).isGreaterThan(SEQUENCES_PER_HOUR);
  }

  @Test
  @ExpectedToFail("48 bits leave no room for the stride of so many recoveries")
  void shouldNotRecoverIntoTheSequencesOfAnEarlierRestoreAfterTwentyRecoveries() {
    long firstSequence = restoreShard(FIRST_RESTORE, 21).getLastSequence();

    long laterSequence =
        restoreShard(FIRST_RESTORE.plusSeconds(GAP_DURATION_S), 20).getLastSequence();

    assertThat(Math.abs(firstSequence - laterSequence)).isGreaterThan(SEQUENCES_PER_HOUR);
  }

  @Test
  @ExpectedToFail("A second restore skips as many sequences as a restore's clock does in 55 days")
  void shouldNotRestoreIntoTheSequencesOfARestoreOfARestoredCluster() {
    ShardHistory first = restoreShard(FIRST_RESTORE, 0);
    Instant secondTime = FIRST_RESTORE.plusSeconds(3600);
    applyRestore(first, 2, secondTime);

    ShardHistory later = restoreShard(secondTime.plusSeconds(9 * GAP_DURATION_S), 0);

    assertThat(Math.abs(first.getLastSequence() - later.getLastSequence()))
        .isGreaterThan(SEQUENCES_PER_HOUR);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 30})
  void shouldSkipBeyondSeveralRecoveriesThatTheSurvivorMissed(int missedCount) {
    ShardHistory survivor = restoreShard(FIRST_RESTORE, 0);

    survivor.skipSequences(RestoreRounds.markAsRecovery(2 + missedCount));

    assertThat(
            survivor.getLastSequence() - restoreShard(FIRST_RESTORE, missedCount).getLastSequence())
        .isGreaterThan(SequenceGaps.SKIPPED_SEQUENCE_COUNT / 2);
  }

  @Test
  void shouldSkipOnlyOneGapForASecondRecoveryOfAnEarlierBuild() {
    ShardHistory history = restoreShard(FIRST_RESTORE, 1);
    long recoveredSequence = history.getLastSequence();

    history.skipSequences((1L << 61) | 3);

    assertThat(history.getLastSequence() - recoveredSequence)
        .isEqualTo(EventType.GAP.getSequenceCount());
  }

  @Test
  void shouldFollowTheClockWhenABackupOfARestoreWithManyRecoveriesIsRestored() {
    ShardHistory first = restoreShard(FIRST_RESTORE, 30);
    ShardHistory later = restoreShard(FIRST_RESTORE, 30);

    applyRestore(first, 32, FIRST_RESTORE.plusSeconds(3600));
    applyRestore(later, 32, FIRST_RESTORE.plusSeconds(7200));

    assertThat(later.getLastSequence() - first.getLastSequence()).isEqualTo(SEQUENCES_PER_HOUR);
  }

  @Test
  void shouldFollowTheClockWhenABackupOfARecoveredRestoreIsRestored() {
    ShardHistory first = restoreShard(FIRST_RESTORE, 1);
    ShardHistory later = restoreShard(FIRST_RESTORE, 1);
    long backupSequence = first.getLastSequence();

    applyRestore(first, 3, FIRST_RESTORE.plusSeconds(3600));
    applyRestore(later, 3, FIRST_RESTORE.plusSeconds(7200));

    assertThat(first.getLastSequence() - backupSequence)
        .isGreaterThan(SequenceGaps.SKIPPED_SEQUENCE_COUNT);
    assertThat(later.getLastSequence() - first.getLastSequence()).isEqualTo(SEQUENCES_PER_HOUR);
  }

  @Test
  void shouldSkipBeyondAnEarlierRecoveryThatTheSurvivorMissed() {
    ShardHistory survivor = restoreShard(FIRST_RESTORE, 0);

    survivor.skipSequences(RestoreRounds.markAsRecovery(3));

    assertThat(survivor.getLastSequence() - restoreShard(FIRST_RESTORE, 1).getLastSequence())
        .isGreaterThan(SequenceGaps.SKIPPED_SEQUENCE_COUNT / 2);
  }

  @Test
  void shouldSkipOnlyOneGapForAnEntryWithoutTheFlagOrWithoutARestore() {
    ShardHistory restored = restoreShard(FIRST_RESTORE, 0);
    long restoredSequence = restored.getLastSequence();
    ShardHistory original = new TestReplica(HistoryConfig.SMALL, 1).history;

    restored.skipSequences(2);
    original.skipSequences(RestoreRounds.markAsRecovery(1));

    assertThat(restored.getLastSequence() - restoredSequence)
        .isEqualTo(original.getLastSequence())
        .isEqualTo(EventType.GAP.getSequenceCount());
  }

  @ParameterizedTest
  @ValueSource(strings = {"2051-01-01T00:00:00Z", "2200-01-01T00:00:00Z"})
  void shouldKeepSequencesWithin48Bits(Instant time) {
    ShardHistory history = restoreShard(time, 2);

    applyRestore(history, 4, time.plus(7300, ChronoUnit.DAYS));

    assertThat(history.getLastSequence()).isLessThan(1L << 48);
  }

  private static ShardHistory restoreShard(Instant time, int recoveryCount) {
    ShardHistory history = new TestReplica(HistoryConfig.SMALL, 1).history;
    applyRestore(history, 1, time);
    for (int round = 2; round < 2 + recoveryCount; round++) {
      history.skipSequences(RestoreRounds.markAsRecovery(round));
    }
    return history;
  }

  private static void applyRestore(ShardHistory history, int round, Instant time) {
    history.skipSequences(RestoreRounds.markAsRestore(round));
    history.advanceTime(ChronoUnit.MICROS.between(Instant.EPOCH, time));
  }
}
