package com.rivanne.cluster.recovery;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;

/**
 * How far a shard or the ledger has come, in terms that the other can check.
 *
 * @param settledEpoch on a shard, the epoch through which it has discarded its deltas
 * @param sealedEpoch on the ledger, the same as {@code settledEpoch}
 * @param totals each shard's totals at {@code settledEpoch} and at each later change, by epoch
 */
public record SettlementPosition(long settledEpoch, long sealedEpoch, List<Totals> totals) {
  public static final SettlementPosition NONE = new SettlementPosition(0, 0, List.of());

  /** The count, digest and last Raft term of all fills of {@code shard} through {@code epoch}. */
  public record Totals(int shard, long epoch, long fillCount, long digest, long lastFillTerm) {
    static Totals readFrom(ByteReader reader) {
      return new Totals(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readLong(),
          reader.readVarLong());
    }

    void writeTo(ByteWriter writer) {
      writer.writeVarInt(shard);
      writer.writeVarLong(epoch);
      writer.writeVarLong(fillCount);
      writer.writeLong(digest);
      writer.writeVarLong(lastFillTerm);
    }
  }

  /** Returns the totals at {@code epoch}, from {@code settledEpoch} to {@code sealedEpoch}. */
  public Totals getTotals(int shard, long epoch) {
    Totals result = new Totals(shard, epoch, 0, 0, 0);
    for (Totals listed : totals) {
      if (listed.shard() == shard && listed.epoch() <= epoch) {
        result =
            new Totals(shard, epoch, listed.fillCount(), listed.digest(), listed.lastFillTerm());
      }
    }
    return result;
  }

  /** Decodes the output of {@link #encode}. An empty array is {@link #NONE}. */
  public static SettlementPosition decode(byte[] encoded) {
    if (encoded.length == 0) {
      return NONE;
    }
    ByteReader reader = new ByteReader(encoded);
    return new SettlementPosition(
        reader.readVarLong(), reader.readVarLong(), ListCodec.readList(reader, Totals::readFrom));
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(settledEpoch);
    writer.writeVarLong(sealedEpoch);
    ListCodec.writeList(writer, totals, Totals::writeTo);
    return writer.toByteArray();
  }
}
