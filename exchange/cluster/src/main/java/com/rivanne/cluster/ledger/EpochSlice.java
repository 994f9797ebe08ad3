package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The part of one settled epoch that belongs to some firms.
 *
 * @param rows all rows of each of these firms; see {@link NetsReader}
 * @param summary present on the last slice of the epoch, if summaries were requested
 */
public record EpochSlice(long epoch, byte[] rows, @Nullable EpochSummary summary) {
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch);
    writer.writeByteArray(rows);
    writer.writeBoolean(summary != null);
    if (summary != null) {
      summary.writeTo(writer);
    }
  }

  public static EpochSlice readFrom(ByteReader reader) {
    return new EpochSlice(
        reader.readVarLong(),
        reader.readByteArray(),
        reader.readBoolean() ? EpochSummary.readFrom(reader) : null);
  }
}
