package com.rivanne.matching.credit;

import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;

import com.rivanne.cluster.credit.ExposureRows;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's copy of the exposures over all shards, which the ledger of cluster version 5 published
 * for the firms near or over a limit. Not thread-safe.
 */
final class LegacyVenueTotals {
  private final Int2ObjectHashMap<Total> byFirm = new Int2ObjectHashMap<>();
  private final BitSet firms = new BitSet();

  static final class Total {
    private final long[] sums = new long[EXPOSURE_COUNT];
    private final long[] otherShards = new long[EXPOSURE_COUNT];

    /** Sets this shard's part of the latest count. */
    void setOwnPart(int exposure, long amount) {
      otherShards[exposure] = sums[exposure] - amount;
    }

    long getOtherShards(int exposure) {
      return otherShards[exposure];
    }
  }

  @Nullable Total findTotal(int firm) {
    return firms.get(firm) ? byFirm.get(firm) : null;
  }

  /** Adopts the totals of {@code count}, and adds the firms concerned to {@code changedFirms}. */
  void applyCount(LegacyCreditCount count, BitSet changedFirms) {
    ExposureRows.visitRows(
        count.totals(),
        (firm, values) -> {
          System.arraycopy(values, 0, addTotal(firm).sums, 0, EXPOSURE_COUNT);
          changedFirms.set(firm);
        });
    for (int firm : count.withdrawnFirms().streamFirms().toArray()) {
      byFirm.remove(firm);
      firms.clear(firm);
      changedFirms.set(firm);
    }
  }

  void removeAllTotals() {
    byFirm.clear();
    firms.clear();
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(byFirm.size());
    for (int firm = firms.nextSetBit(0); firm >= 0; firm = firms.nextSetBit(firm + 1)) {
      writer.writeVarInt(firm);
      Arrays.stream(byFirm.get(firm).sums).forEach(writer::writeSignedVarLong);
      Arrays.stream(byFirm.get(firm).otherShards).forEach(writer::writeSignedVarLong);
    }
  }

  void restoreState(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      Total total = addTotal(reader.readVarInt());
      Arrays.setAll(total.sums, _ -> reader.readSignedVarLong());
      Arrays.setAll(total.otherShards, _ -> reader.readSignedVarLong());
    }
  }

  private Total addTotal(int firm) {
    firms.set(firm);
    return byFirm.computeIfAbsent(firm, _ -> new Total());
  }
}
