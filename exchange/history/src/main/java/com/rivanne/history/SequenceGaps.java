package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ranges of report sequences that forced recoveries have skipped. Blocks are numbered as if
 * each gap took one sequence. Immutable.
 *
 * @param firstSequences the sequence of each {@link EventType#GAP} event, in ascending order
 */
record SequenceGaps(List<Long> firstSequences) {
  /** More than a shard can assign in an hour, while 100 gaps keep order IDs below 2^53. */
  static final long SKIPPED_SEQUENCE_COUNT = 1L << 36;

  static final SequenceGaps NONE = new SequenceGaps(List.of());

  static SequenceGaps readFrom(ByteReader state) {
    return new SequenceGaps(ListCodec.readList(state, ByteReader::readVarLong));
  }

  void writeTo(ByteWriter state) {
    ListCodec.writeList(state, firstSequences, (sequence, target) -> target.writeVarLong(sequence));
  }

  SequenceGaps withGap(long firstSequence) {
    return new SequenceGaps(
        Stream.concat(firstSequences.stream(), Stream.of(firstSequence)).toList());
  }

  /** Returns {@code sequence} less the skipped sequences up to it. Does not allocate. */
  long toDenseSequence(long sequence) {
    long denseSequence = sequence;
    for (int index = 0; index < firstSequences.size(); index++) {
      denseSequence -= Math.clamp(sequence - firstSequences.get(index), 0, SKIPPED_SEQUENCE_COUNT);
    }
    return denseSequence;
  }
}
