package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SequenceGapsTest {
  private static final long BACKUP_SEQUENCE = 1000;
  private static final Instant FIRST_RESTORE = Instant.parse("2027-03-01T00:00:00Z");

  @Test
  @ExpectedToFail("A recovery skips as many sequences as the clock of a restore does in 6 days")
  void shouldNotRestoreIntoTheSequencesOfAnEarlierRestoreThatWasRecovered() {
    long recoveredSequence =
        getRestoredSequence(FIRST_RESTORE) + SequenceGaps.SKIPPED_SEQUENCE_COUNT;

    long laterSequence = getRestoredSequence(FIRST_RESTORE.plusSeconds(1 << 19));

    assertThat(laterSequence).isNotEqualTo(recoveredSequence);
  }

  private static long getRestoredSequence(Instant time) {
    long timeUs = ChronoUnit.MICROS.between(Instant.EPOCH, time);
    SequenceGaps gaps = SequenceGaps.NONE.withRestoreGap(BACKUP_SEQUENCE, timeUs);
    return BACKUP_SEQUENCE + gaps.restoreGaps().getLast().sequenceCount();
  }
}
