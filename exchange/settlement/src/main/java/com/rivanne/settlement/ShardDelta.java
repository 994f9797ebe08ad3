package com.rivanne.settlement;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * What one shard contributes to one sealed epoch with fills. Immutable, and identical on every
 * replica.
 *
 * @param digest see {@link NetsDigest}
 * @param previousTotals the shard's totals before this epoch
 * @param fills see {@link FillWords}. Nobody may change it.
 */
@SuppressWarnings("ArrayRecordComponent")
public record ShardDelta(
    long epoch, int fillCount, long digest, FillTotals previousTotals, long[] fills) {
  void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch);
    writer.writeVarInt(fillCount);
    writer.writeLong(digest);
    previousTotals.writeTo(writer);
    FillWords.writeFills(writer, fills, fillCount);
  }

  static ShardDelta readFrom(ByteReader reader) {
    long epoch = reader.readVarLong();
    int fillCount = reader.readVarInt();
    return new ShardDelta(
        epoch,
        fillCount,
        reader.readLong(),
        FillTotals.readFrom(reader),
        FillWords.readFills(reader, fillCount));
  }
}
