package com.rivanne.settlement;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * What one shard contributes to one sealed epoch with fills. Immutable, and identical on every
 * replica.
 *
 * @param firstFillNumber counts from 1 over all fills of the shard
 * @param digest see {@link NetsDigest}
 * @param fills five varints for each fill: instrument ID, buy firm, sell firm, price and quantity
 */
public record ShardDelta(
    long epoch, long firstFillNumber, int fillCount, long digest, byte[] fills) {
  public FillRange toFillRange(int shard) {
    return new FillRange(shard, firstFillNumber, fillCount, digest);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch);
    writer.writeVarLong(firstFillNumber);
    writer.writeVarInt(fillCount);
    writer.writeLong(digest);
    writer.writeByteArray(fills);
  }

  static ShardDelta readFrom(ByteReader reader) {
    return new ShardDelta(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readLong(),
        reader.readByteArray());
  }
}
