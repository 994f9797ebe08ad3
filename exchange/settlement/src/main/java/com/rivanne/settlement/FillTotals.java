package com.rivanne.settlement;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * The count and the summed digests of all fills of one shard through some epoch. Shards and the
 * ledger each keep these totals and compare them, so neither can go backwards unnoticed.
 *
 * @param lastFillTerm see {@link FillRange#lastFillTerm}
 */
public record FillTotals(long fillCount, long digest, long lastFillTerm) {
  public static final FillTotals NONE = new FillTotals(0, 0, 0);

  FillTotals addFills(long addedFillCount, long addedDigest, long term) {
    return new FillTotals(fillCount + addedFillCount, digest + addedDigest, term);
  }

  /** Returns the fills that lead from these totals to {@code later}. */
  FillRange getRangeTo(int shard, FillTotals later) {
    int addedFillCount = Math.toIntExact(later.fillCount - fillCount);
    return new FillRange(
        shard, fillCount + 1, addedFillCount, later.digest - digest, later.lastFillTerm);
  }

  SettlementPosition.Totals toPositionTotals(int shard, long epoch) {
    return new SettlementPosition.Totals(shard, epoch, fillCount, digest, lastFillTerm);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(fillCount);
    writer.writeLong(digest);
    writer.writeVarLong(lastFillTerm);
  }

  public static FillTotals readFrom(ByteReader reader) {
    return new FillTotals(reader.readVarLong(), reader.readLong(), reader.readVarLong());
  }
}
