package com.rivanne.settlement;

import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.EpochSummary;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * The unit of the epoch store: one chunk of a settled epoch, whose rows may be {@link PackedRows}.
 *
 * @param nextFirm the first firm of the epoch's next slice; unused in its last, which has a summary
 */
record StoredSlice(EpochSlice slice, int nextFirm) {
  // The heap that the objects around the rows take, and that each fill range takes.
  private static final int OVERHEAD_BYTES = 192;
  private static final int FILL_RANGE_BYTES = 48;

  /** Returns the position that follows this slice's rows. */
  NetsPosition getEnd() {
    return slice.summary() == null
        ? new NetsPosition(slice.epoch(), nextFirm)
        : NetsPosition.atStartOf(slice.epoch() + 1);
  }

  StoredSlice withRows(byte[] rows) {
    return new StoredSlice(new EpochSlice(slice.epoch(), rows, slice.summary()), nextFirm);
  }

  /** Returns the unpacked rows of at least the firms in the inclusive range. */
  byte[] unpackRows(int firstFirm, int lastFirm) {
    return PackedRows.unpackRows(slice.rows(), firstFirm, lastFirm);
  }

  int estimateHeapBytes() {
    EpochSummary summary = slice.summary();
    int fillRangeCount = summary == null ? 0 : summary.fillRanges().size();
    return OVERHEAD_BYTES + slice.rows().length + fillRangeCount * FILL_RANGE_BYTES;
  }

  void writeTo(ByteWriter writer) {
    slice.writeTo(writer);
    writer.writeVarInt(nextFirm);
  }

  static StoredSlice readFrom(ByteReader reader) {
    return new StoredSlice(EpochSlice.readFrom(reader), reader.readVarInt());
  }
}
