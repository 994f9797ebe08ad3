package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.OrderIds;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each new shard stands for one copy of the same backup. */
class SequenceGapsTest {
  private static final Instant FIRST_RESTORE = Instant.parse("2027-03-01T00:00:00Z");
  // What a shard assigns in an hour at the rate that docs/operators/recovery.md allows, less block
  // padding.
  private static final long SEQUENCES_PER_HOUR = 3600L * 250_000 - 1024;
  private static final long LEGACY_RESTORE_FLAG = 1L << 62;

  /** A restore or a recovery. */
  private record Restart(boolean isRestore, int round, Instant time) {}

  @ParameterizedTest
  @CsvSource({"2, 1, 34078720", "21, 20, 524288", "1, 0, 524288", "5, 0, 2621440", "1, 1, 3600"})
  void shouldSeparateTwoRestoresWhateverTheirRecoveries(
      int firstRecoveryCount, int laterRecoveryCount, long delayS) {
    long firstSequence = restoreShard(FIRST_RESTORE, firstRecoveryCount).getLastSequence();

    long laterSequence =
        restoreShard(FIRST_RESTORE.plusSeconds(delayS), laterRecoveryCount).getLastSequence();

    assertThat(Math.abs(firstSequence - laterSequence)).isGreaterThan(SEQUENCES_PER_HOUR);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void shouldSeparateAllRestoresAndRecoveriesOfAnyBackups(int seed) {
    var random = new SplittableRandom(seed);
    List<List<Restart>> lineages = new ArrayList<>(List.of(List.of()));
    List<Instant> times = new ArrayList<>();
    List<Long> sequences = new ArrayList<>();
    Instant time = FIRST_RESTORE;
    for (int step = 0; step < 40; step++) {
      time = time.plus(1L << random.nextInt(15), ChronoUnit.HOURS);
      List<Restart> lineage = new ArrayList<>(lineages.get(random.nextInt(lineages.size())));
      int round = (lineage.isEmpty() ? 0 : lineage.getLast().round()) + random.nextInt(1, 3);
      lineage.add(new Restart(lineage.isEmpty() || random.nextBoolean(), round, time));
      ShardHistory history = createShard();
      lineage.forEach(restart -> applyRestart(history, restart));

      for (int index = 0; index < step; index++) {
        long firstSequence = sequences.get(index);
        long assignedCount =
            Duration.between(times.get(index), time).toHours() * SEQUENCES_PER_HOUR;
        assertThat(history.getLastSequence() - firstSequence)
            .satisfiesAnyOf(
                distance -> assertThat(distance).isGreaterThan(assignedCount),
                distance -> assertThat(distance).isLessThan(-(1L << 46)));
      }
      lineages.add(lineage);
      times.add(time);
      sequences.add(history.getLastSequence());
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, -400", "1, 0", "1, -400", "2, 400", "5, -400", "30, 0", "40, -400"})
  void shouldRecoverBeyondTheLostReplicasWhateverTheClocks(int missedCount, int clockErrorDays) {
    ShardHistory survivor = restoreShard(FIRST_RESTORE, 0);
    Instant time = FIRST_RESTORE.plus(clockErrorDays, ChronoUnit.DAYS);

    applyRestart(survivor, new Restart(false, 2 + missedCount, time));

    assertThat(
            survivor.getLastSequence() - restoreShard(FIRST_RESTORE, missedCount).getLastSequence())
        .isGreaterThan(SequenceGaps.SKIPPED_SEQUENCE_COUNT / 2);
  }

  @Test
  void shouldRecoverBeyondTheRangeThatTheSurvivorHasYetToSkip() {
    ShardHistory survivor = createShard();
    survivor.skipSequences(RestoreRounds.markAsRestore(1));

    applyRestart(survivor, new Restart(false, 2, FIRST_RESTORE.minus(400, ChronoUnit.DAYS)));

    assertThat(survivor.getLastSequence() - restoreShard(FIRST_RESTORE, 0).getLastSequence())
        .isGreaterThan(SequenceGaps.SKIPPED_SEQUENCE_COUNT / 2);
  }

  @Test
  void shouldSkipOnlyOneGapInAShardThatWasNeverRestored() {
    ShardHistory history = createShard();

    applyRestart(history, new Restart(false, 1, FIRST_RESTORE));

    assertThat(history.getLastSequence()).isEqualTo(EventType.GAP.getSequenceCount());
  }

  @Test
  void shouldNotSkipByTheTimeOfASnapshot() {
    var replica = new TestReplica(HistoryConfig.SMALL, 1);
    replica.history.advanceTime(toMicroseconds(FIRST_RESTORE.minus(1, ChronoUnit.DAYS)));
    replica.history.skipSequences(RestoreRounds.markAsRestore(1));
    replica.saveSnapshot();
    replica.losePower();

    replica.history.advanceTime(toMicroseconds(FIRST_RESTORE));

    assertThat(replica.history.getLastSequence())
        .isEqualTo(restoreShard(FIRST_RESTORE, 0).getLastSequence());
  }

  @Test
  void shouldKeepOrderIdsPositiveAndRisingBeyondTheLastPeriod() {
    ShardHistory history = restoreShard(FIRST_RESTORE, 0);

    for (int round = 2; round < 100; round++) {
      long previousOrderId = OrderIds.createOrderId(0, history.getLastSequence());
      applyRestart(history, new Restart(false, round, FIRST_RESTORE));

      assertThat(OrderIds.createOrderId(0, history.getLastSequence()))
          .isGreaterThan(previousOrderId + SequenceGaps.SKIPPED_SEQUENCE_COUNT);
    }
  }

  /** The expected sequences are those of release 0.3.0. */
  @ParameterizedTest
  @CsvSource({
    "0, 1, 7477840052225",
    "2, 2, 148284047884289",
    "3, 1, 148215328407553",
    "3, 30, 207382797877249"
  })
  void shouldReplayTheEntriesOfEarlierReleases(long flags, int roundCount, long expectedSequence) {
    ShardHistory history = createShard();

    history.skipSequences(LEGACY_RESTORE_FLAG | 16);
    history.advanceTime(toMicroseconds(FIRST_RESTORE));
    history.skipSequences((flags << 60) | (16 + roundCount));
    history.skipSequences(LEGACY_RESTORE_FLAG | (17 + roundCount));
    history.advanceTime(toMicroseconds(FIRST_RESTORE.plus(30, ChronoUnit.DAYS)));

    assertThat(history.getLastSequence()).isEqualTo(expectedSequence);
    assertThat(restoreShard(FIRST_RESTORE, 0).getLastSequence()).isGreaterThan(expectedSequence);
  }

  private static ShardHistory createShard() {
    return new TestReplica(HistoryConfig.SMALL, 1).history;
  }

  private static ShardHistory restoreShard(Instant time, int recoveryCount) {
    ShardHistory history = createShard();
    for (int round = 1; round <= 1 + recoveryCount; round++) {
      applyRestart(history, new Restart(round == 1, round, time));
    }
    return history;
  }

  private static void applyRestart(ShardHistory history, Restart restart) {
    history.skipSequences(
        restart.isRestore()
            ? RestoreRounds.markAsRestore(restart.round())
            : RestoreRounds.markAsRecovery(restart.round()));
    history.advanceTime(toMicroseconds(restart.time()));
  }

  private static long toMicroseconds(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }
}
