package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * The fills of one shard in one epoch.
 *
 * @param firstFillNumber counts from 1 over all fills of the shard
 * @param digest a checksum of the fills' cash and position changes, independent of their order
 * @param lastFillTerm the Raft term of the entry that made the last fill. Two logs in which the
 *     same fill number has the same term are identical through that entry, whereas equal digests
 *     say nothing about order IDs or requests without fills.
 */
public record FillRange(
    int shard, long firstFillNumber, int fillCount, long digest, long lastFillTerm) {
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(shard);
    writer.writeVarLong(firstFillNumber);
    writer.writeVarInt(fillCount);
    writer.writeLong(digest);
    writer.writeVarLong(lastFillTerm);
  }

  public static FillRange readFrom(ByteReader reader) {
    return new FillRange(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readLong(),
        reader.readVarLong());
  }
}
