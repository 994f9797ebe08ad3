package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * The fills of one shard in one epoch.
 *
 * @param firstFillNumber counts from 1 over all fills of the shard
 * @param digest a checksum of the fills' cash and position changes, independent of their order
 */
public record FillRange(int shard, long firstFillNumber, int fillCount, long digest) {
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(shard);
    writer.writeVarLong(firstFillNumber);
    writer.writeVarInt(fillCount);
    writer.writeLong(digest);
  }

  public static FillRange readFrom(ByteReader reader) {
    return new FillRange(
        reader.readVarInt(), reader.readVarLong(), reader.readVarInt(), reader.readLong());
  }
}
