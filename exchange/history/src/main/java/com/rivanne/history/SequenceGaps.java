package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ranges of report sequences that forced recoveries and restores have skipped. Blocks are
 * numbered as if those sequences did not exist. Immutable.
 *
 * @param firstSequences the sequence of each {@link EventType#GAP} event, in ascending order
 * @param restoreGaps the ranges between two blocks that restores and later recoveries have skipped
 * @param pendingRange the range that the next entry with a time skips
 */
record SequenceGaps(
    List<Long> firstSequences, List<RestoreGap> restoreGaps, PendingRange pendingRange) {
  /** More than a shard can assign in an hour. */
  static final long SKIPPED_SEQUENCE_COUNT = 1L << 36;

  static final SequenceGaps NONE = new SequenceGaps(List.of(), List.of(), PendingRange.NONE);

  // No event has this sequence. It ends the encoded firstSequences if restore gaps follow.
  private static final long EXTENSION_MARKER = 0;

  /** The {@code sequenceCount} sequences after {@code afterSequence}. */
  record RestoreGap(long afterSequence, long sequenceCount) {}

  /** Snapshots hold the ordinal. */
  enum PendingRange {
    NONE,
    LEGACY_RESTORE,
    CLOCK
  }

  static SequenceGaps readFrom(ByteReader state) {
    List<Long> sequences = ListCodec.readList(state, ByteReader::readVarLong);
    if (sequences.isEmpty() || sequences.getLast() != EXTENSION_MARKER) {
      return new SequenceGaps(sequences, List.of(), PendingRange.NONE);
    }
    return new SequenceGaps(
        List.copyOf(sequences.subList(0, sequences.size() - 1)),
        ListCodec.readList(
            state, reader -> new RestoreGap(reader.readVarLong(), reader.readVarLong())),
        PendingRange.values()[state.readByte()]);
  }

  void writeTo(ByteWriter state) {
    ListCodec.writeList(
        state,
        isRestored() ? withGap(EXTENSION_MARKER).firstSequences : firstSequences,
        (sequence, target) -> target.writeVarLong(sequence));
    if (isRestored()) {
      ListCodec.writeList(
          state,
          restoreGaps,
          (gap, target) -> {
            target.writeVarLong(gap.afterSequence());
            target.writeVarLong(gap.sequenceCount());
          });
      state.writeByte(pendingRange.ordinal());
    }
  }

  SequenceGaps withGap(long firstSequence) {
    return new SequenceGaps(
        Stream.concat(firstSequences.stream(), Stream.of(firstSequence)).toList(),
        restoreGaps,
        pendingRange);
  }

  SequenceGaps withPendingRange(PendingRange range) {
    return new SequenceGaps(firstSequences, restoreGaps, range);
  }

  SequenceGaps withRange(RestoreGap gap) {
    return new SequenceGaps(
        firstSequences, Stream.concat(restoreGaps.stream(), Stream.of(gap)).toList(), pendingRange);
  }

  boolean isRestored() {
    return hasPendingRange() || !restoreGaps.isEmpty();
  }

  boolean hasPendingRange() {
    return pendingRange != PendingRange.NONE;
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
