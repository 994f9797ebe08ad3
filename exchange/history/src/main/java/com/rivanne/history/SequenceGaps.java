package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The ranges of report sequences that forced recoveries and restores have skipped. Blocks are
 * numbered as if those sequences did not exist. Immutable.
 *
 * @param firstSequences the sequence of each {@link EventType#GAP} event, in ascending order
 * @param restoreGaps the ranges between two blocks that restores and later recoveries have skipped
 * @param restoreGapPending whether a restore has yet to skip its range
 */
record SequenceGaps(
    List<Long> firstSequences, List<RestoreGap> restoreGaps, boolean restoreGapPending) {
  /** More than a shard can assign in an hour. */
  static final long SKIPPED_SEQUENCE_COUNT = 1L << 36;

  /**
   * What the first recovery of a restored shard skips in addition. Without it, the clock of a later
   * restore would reach the recovered shard's sequences after 6 days; with it, after 34 years.
   */
  static final long RECOVERY_OFFSET = 1L << 47;

  /** What each further recovery of a restored shard skips in addition: 388 days of that clock. */
  static final long RECOVERY_STRIDE = 1L << 42;

  static final SequenceGaps NONE = new SequenceGaps(List.of(), List.of(), false);

  private static final long TIME_ORIGIN_S = Instant.parse("2026-01-01T00:00:00Z").getEpochSecond();
  // The highest rate at which sequences keep to the protocol's 48 bits for MAX_ELAPSED_S.
  private static final long SEQUENCES_PER_SECOND = 1L << 17;
  private static final long MAX_ELAPSED_S = TimeUnit.DAYS.toSeconds(60 * 365);
  // Leaves 10 years of the clock for restores of a recovered shard's backups.
  private static final long MAX_STRIDE_END =
      TimeUnit.DAYS.toSeconds(50 * 365) * SEQUENCES_PER_SECOND;
  // Exceeds the recoveries that a lost cluster had after its backup.
  private static final int RESERVED_GAPS_PER_RESTORE = 8;
  // No event has this sequence. It ends the encoded firstSequences if restore gaps follow.
  private static final long EXTENSION_MARKER = 0;

  /** The {@code sequenceCount} sequences after {@code afterSequence}. */
  record RestoreGap(long afterSequence, long sequenceCount) {
    boolean isOfRecovery() {
      return sequenceCount == RECOVERY_OFFSET || sequenceCount == RECOVERY_STRIDE;
    }
  }

  static SequenceGaps readFrom(ByteReader state) {
    List<Long> sequences = ListCodec.readList(state, ByteReader::readVarLong);
    if (sequences.isEmpty() || sequences.getLast() != EXTENSION_MARKER) {
      return new SequenceGaps(sequences, List.of(), false);
    }
    return new SequenceGaps(
        List.copyOf(sequences.subList(0, sequences.size() - 1)),
        ListCodec.readList(
            state, reader -> new RestoreGap(reader.readVarLong(), reader.readVarLong())),
        state.readBoolean());
  }

  void writeTo(ByteWriter state) {
    boolean isExtended = restoreGapPending || !restoreGaps.isEmpty();
    ListCodec.writeList(
        state,
        isExtended ? withGap(EXTENSION_MARKER).firstSequences : firstSequences,
        (sequence, target) -> target.writeVarLong(sequence));
    if (isExtended) {
      ListCodec.writeList(
          state,
          restoreGaps,
          (gap, target) -> {
            target.writeVarLong(gap.afterSequence());
            target.writeVarLong(gap.sequenceCount());
          });
      state.writeBoolean(restoreGapPending);
    }
  }

  SequenceGaps withGap(long firstSequence) {
    return new SequenceGaps(
        Stream.concat(firstSequences.stream(), Stream.of(firstSequence)).toList(),
        restoreGaps,
        restoreGapPending);
  }

  SequenceGaps withPendingRestoreGap() {
    return new SequenceGaps(firstSequences, restoreGaps, true);
  }

  /**
   * Adds the pending gap. Its end rises with {@code timeUs}, so it lies beyond the sequences of an
   * earlier restore of the same backup.
   */
  SequenceGaps withRestoreGap(long afterSequence, long timeUs) {
    long offsetS =
        restoreGaps.stream()
                .filter(RestoreGap::isOfRecovery)
                .mapToLong(RestoreGap::sequenceCount)
                .sum()
            / SEQUENCES_PER_SECOND;
    long elapsedS =
        Math.clamp(
            TimeUnit.MICROSECONDS.toSeconds(timeUs) - TIME_ORIGIN_S + offsetS,
            offsetS,
            MAX_ELAPSED_S);
    long restoreCount = restoreGaps.stream().filter(gap -> !gap.isOfRecovery()).count() + 1;
    long gapCount = firstSequences.size() + restoreCount * RESERVED_GAPS_PER_RESTORE;
    long endSequence = gapCount * SKIPPED_SEQUENCE_COUNT + elapsedS * SEQUENCES_PER_SECOND;
    return withRange(
        new RestoreGap(afterSequence, Math.max(0, endSequence - afterSequence)), false);
  }

  /**
   * Returns whether the shard was restored, and has yet to skip an offset for which it has room.
   */
  boolean needsRecoveryOffset(long lastSequence) {
    return (restoreGapPending || !restoreGaps.isEmpty())
        && !hasRecoveryOffset()
        && lastSequence + RECOVERY_OFFSET < MAX_ELAPSED_S * SEQUENCES_PER_SECOND;
  }

  /** Returns how many sequences the next round of recovery skips in addition to its gap. */
  long getNextRecoveryRange(long lastSequence) {
    if (needsRecoveryOffset(lastSequence)) {
      return RECOVERY_OFFSET;
    }
    return hasRecoveryOffset() && lastSequence + RECOVERY_STRIDE < MAX_STRIDE_END
        ? RECOVERY_STRIDE
        : 0;
  }

  SequenceGaps withRecoveryRange(long afterSequence, long sequenceCount) {
    return withRange(new RestoreGap(afterSequence, sequenceCount), restoreGapPending);
  }

  private boolean hasRecoveryOffset() {
    return restoreGaps.stream().anyMatch(gap -> gap.sequenceCount() == RECOVERY_OFFSET);
  }

  private SequenceGaps withRange(RestoreGap gap, boolean isRestoreGapPending) {
    return new SequenceGaps(
        firstSequences,
        Stream.concat(restoreGaps.stream(), Stream.of(gap)).toList(),
        isRestoreGapPending);
  }

  /** Returns {@code sequence} less the skipped sequences up to it. Does not allocate. */
  long toDenseSequence(long sequence) {
    long denseSequence = sequence;
    for (int index = 0; index < firstSequences.size(); index++) {
      denseSequence -= Math.clamp(sequence - firstSequences.get(index), 0, SKIPPED_SEQUENCE_COUNT);
    }
    for (int index = 0; index < restoreGaps.size(); index++) {
      RestoreGap gap = restoreGaps.get(index);
      denseSequence -= Math.clamp(sequence - gap.afterSequence(), 0, gap.sequenceCount());
    }
    return denseSequence;
  }
}
