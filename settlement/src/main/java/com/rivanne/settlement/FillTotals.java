package com.rivanne.settlement;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * The count and the summed digests of all fills of one shard through some epoch. Shards and the
 * ledger each keep these totals and compare them, so neither can go backwards unnoticed.
 */
public record FillTotals(long fillCount, long digest) {
  public static final FillTotals NONE = new FillTotals(0, 0);

  public FillTotals addFills(long addedFillCount, long addedDigest) {
    return new FillTotals(fillCount + addedFillCount, digest + addedDigest);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(fillCount);
    writer.writeLong(digest);
  }

  public static FillTotals readFrom(ByteReader reader) {
    return new FillTotals(reader.readVarLong(), reader.readLong());
  }
}
