package com.rivanne.cluster.control;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;

/**
 * The firms and instruments in one shard's log.
 *
 * @param firmCount the number of firms that the shard accepts
 * @param openInstruments the instruments that the shard trades, added ones included
 * @param additions those of all shards, open or not
 */
public record ShardListing(
    int shard, int firmCount, List<InstrumentConfig> openInstruments, Listing additions) {
  public static ShardListing readFrom(ByteReader reader) {
    return new ShardListing(
        reader.readVarInt(),
        reader.readVarInt(),
        ListCodec.readList(reader, InstrumentConfig::readFrom),
        Listing.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(shard);
    writer.writeVarInt(firmCount);
    ListCodec.writeList(writer, openInstruments, InstrumentConfig::writeTo);
    additions.writeTo(writer);
  }
}
