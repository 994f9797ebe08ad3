package com.rivanne.history;

import com.rivanne.history.SequenceGaps.RestoreGap;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** The ranges that restores and recoveries skipped before cluster version 5. Only for replay. */
final class LegacySequenceRanges {
  /** What the first recovery of a restored shard skipped in addition to its gap. */
  static final long RECOVERY_OFFSET = 1L << 47;

  // What each further recovery skipped in addition.
  private static final long RECOVERY_STRIDE = 1L << 42;
  private static final long TIME_ORIGIN_S = Instant.parse("2026-01-01T00:00:00Z").getEpochSecond();
  private static final long SEQUENCES_PER_SECOND = 1L << 17;
  private static final long MAX_ELAPSED_S = TimeUnit.DAYS.toSeconds(60 * 365);
  private static final long MAX_STRIDE_END =
      TimeUnit.DAYS.toSeconds(50 * 365) * SEQUENCES_PER_SECOND;
  private static final int RESERVED_GAPS_PER_RESTORE = 8;

  private LegacySequenceRanges() {}

  static long computeRestoreRange(SequenceGaps gaps, long lastSequence, long timeUs) {
    long offsetS =
        gaps.restoreGaps().stream()
                .filter(LegacySequenceRanges::isOfRecovery)
                .mapToLong(RestoreGap::sequenceCount)
                .sum()
            / SEQUENCES_PER_SECOND;
    long elapsedS =
        Math.clamp(
            TimeUnit.MICROSECONDS.toSeconds(timeUs) - TIME_ORIGIN_S + offsetS,
            offsetS,
            MAX_ELAPSED_S);
    long restoreCount = gaps.restoreGaps().stream().filter(gap -> !isOfRecovery(gap)).count() + 1;
    long gapCount = gaps.firstSequences().size() + restoreCount * RESERVED_GAPS_PER_RESTORE;
    long endSequence =
        gapCount * SequenceGaps.SKIPPED_SEQUENCE_COUNT + elapsedS * SEQUENCES_PER_SECOND;
    return Math.max(0, endSequence - lastSequence);
  }

  static boolean needsRecoveryOffset(SequenceGaps gaps, long lastSequence) {
    return gaps.isRestored()
        && !hasRecoveryOffset(gaps)
        && lastSequence + RECOVERY_OFFSET < MAX_ELAPSED_S * SEQUENCES_PER_SECOND;
  }

  static long computeRecoveryRange(SequenceGaps gaps, long lastSequence) {
    if (needsRecoveryOffset(gaps, lastSequence)) {
      return RECOVERY_OFFSET;
    }
    return hasRecoveryOffset(gaps) && lastSequence + RECOVERY_STRIDE < MAX_STRIDE_END
        ? RECOVERY_STRIDE
        : 0;
  }

  private static boolean hasRecoveryOffset(SequenceGaps gaps) {
    return gaps.restoreGaps().stream().anyMatch(gap -> gap.sequenceCount() == RECOVERY_OFFSET);
  }

  private static boolean isOfRecovery(RestoreGap gap) {
    return gap.sequenceCount() == RECOVERY_OFFSET || gap.sequenceCount() == RECOVERY_STRIDE;
  }
}
