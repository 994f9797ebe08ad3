package com.rivanne.settlement;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * What one shard contributes to one sealed epoch with fills. Immutable, and identical on every
 * replica.
 *
 * @param digest see {@link NetsDigest}
 * @param previousTotals the shard's totals before this epoch
 * @param fills five varints for each fill: instrument ID, buy firm, sell firm, price and quantity.
 *     Nobody may change it.
 */
public record ShardDelta(
    long epoch, int fillCount, long digest, FillTotals previousTotals, ByteWriter fills) {
  void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch);
    writer.writeVarInt(fillCount);
    writer.writeLong(digest);
    previousTotals.writeTo(writer);
    writer.writeVarInt(fills.getLength());
    writer.writeBytes(fills);
  }

  static ShardDelta readFrom(ByteReader reader) {
    return new ShardDelta(
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readLong(),
        FillTotals.readFrom(reader),
        readFills(reader));
  }

  private static ByteWriter readFills(ByteReader reader) {
    int byteCount = reader.readCount();
    ByteWriter fills = new ByteWriter(byteCount);
    fills.writeBytes(reader.getArray(), reader.skipBytes(byteCount), byteCount);
    return fills;
  }
}
