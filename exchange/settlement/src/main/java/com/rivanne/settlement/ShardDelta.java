package com.rivanne.settlement;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * What one shard contributes to one sealed epoch with fills. Immutable, and identical on every
 * replica.
 *
 * @param digest see {@link NetsDigest}
 * @param previousTotals the shard's totals before this epoch
 * @param fills five varints for each fill: instrument ID, buy firm, sell firm, price and quantity
 */
public record ShardDelta(
    long epoch, int fillCount, long digest, FillTotals previousTotals, byte[] fills) {
  void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch);
    writer.writeVarInt(fillCount);
    writer.writeLong(digest);
    previousTotals.writeTo(writer);
    writer.writeByteArray(fills);
  }

  static ShardDelta readFrom(ByteReader reader) {
    return new ShardDelta(
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readLong(),
        FillTotals.readFrom(reader),
        reader.readByteArray());
  }
}
