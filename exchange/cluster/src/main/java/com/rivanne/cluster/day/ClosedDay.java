package com.rivanne.cluster.day;

import com.rivanne.cluster.EpochHash;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * A trading day whose last epoch is settled.
 *
 * @param day counts from 1
 * @param hash the ledger's hash through {@code closeEpoch}
 * @param requestTimeMs the operator's Unix time when it asked for the close; {@link
 *     #UNKNOWN_TIME_MS} if a recovery of the ledger has lost it
 */
public record ClosedDay(int day, long closeEpoch, EpochHash hash, long requestTimeMs) {
  /** The state of the ledger before the first day. */
  public static final ClosedDay NONE = new ClosedDay(0, 0, EpochHash.INITIAL, 0);

  public static final long UNKNOWN_TIME_MS = 0;

  /** As {@link #equals}, but an unknown {@code requestTimeMs} matches any other. */
  public boolean isSameClose(ClosedDay other) {
    return day == other.day
        && closeEpoch == other.closeEpoch
        && hash.equals(other.hash)
        && (requestTimeMs == other.requestTimeMs
            || requestTimeMs == UNKNOWN_TIME_MS
            || other.requestTimeMs == UNKNOWN_TIME_MS);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(day);
    writer.writeVarLong(closeEpoch);
    hash.writeTo(writer);
    writer.writeVarLong(requestTimeMs);
  }

  public static ClosedDay readFrom(ByteReader reader) {
    return new ClosedDay(
        reader.readVarInt(),
        reader.readVarLong(),
        EpochHash.readFrom(reader),
        reader.readVarLong());
  }
}
