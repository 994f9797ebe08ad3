package com.rivanne.cluster.ledger;

import com.rivanne.cluster.EpochHash;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;

/**
 * What the ledger records about an epoch with fills, besides its rows.
 *
 * @param fillRanges one for each shard that has fills in the epoch, by shard
 */
public record EpochSummary(EpochHash hash, List<FillRange> fillRanges) {
  public void writeTo(ByteWriter writer) {
    hash.writeTo(writer);
    ListCodec.writeList(writer, fillRanges, FillRange::writeTo);
  }

  public static EpochSummary readFrom(ByteReader reader) {
    return new EpochSummary(
        EpochHash.readFrom(reader), ListCodec.readList(reader, FillRange::readFrom));
  }
}
