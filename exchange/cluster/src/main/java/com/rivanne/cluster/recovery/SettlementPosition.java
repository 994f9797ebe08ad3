package com.rivanne.cluster.recovery;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a shard or the ledger has come, in terms that the other can check.
 *
 * @param settledEpoch on a shard, the epoch through which it has discarded its deltas
 * @param sealedEpoch on the ledger, the same as {@code settledEpoch}
 * @param totals each shard's totals at {@code settledEpoch} and at each later change, by epoch. A
 *     shard includes its open epoch.
 * @param calendar the ledger's published calendar
 * @param schedule the latest that the group knows, which the ledger may not have published yet
 * @param sealedCloses a shard's closes from that of its last archived day on, and none for the
 *     ledger. Null from a build whose ledger can repeat only the latest close.
 */
public record SettlementPosition(
    long settledEpoch,
    long sealedEpoch,
    List<Totals> totals,
    TradingCalendar calendar,
    DaySchedule schedule,
    @Nullable List<DaySchedule> sealedCloses) {
  public static final SettlementPosition NONE =
      new SettlementPosition(0, 0, List.of(), DaySchedule.NONE);

  public SettlementPosition(
      long settledEpoch, long sealedEpoch, List<Totals> totals, DaySchedule schedule) {
    this(settledEpoch, sealedEpoch, totals, TradingCalendar.INITIAL, schedule);
  }

  public SettlementPosition(
      long settledEpoch,
      long sealedEpoch,
      List<Totals> totals,
      TradingCalendar calendar,
      DaySchedule schedule) {
    this(settledEpoch, sealedEpoch, totals, calendar, schedule, List.of());
  }

  public SettlementPosition withSealedCloses(List<DaySchedule> closes) {
    return new SettlementPosition(settledEpoch, sealedEpoch, totals, calendar, schedule, closes);
  }

  /** Returns the {@code sealedCloses} before that of {@code schedule}. */
  public List<DaySchedule> listEarlierCloses() {
    return sealedCloses == null
        ? List.of()
        : sealedCloses.stream()
            .filter(close -> close.closingDay() < schedule.closingDay())
            .toList();
  }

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

  /** Returns the totals at {@code epoch}, which must be at least {@code settledEpoch}. */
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
        reader.readVarLong(),
        reader.readVarLong(),
        ListCodec.readList(reader, Totals::readFrom),
        TradingCalendar.readFrom(reader),
        DaySchedule.readFrom(reader),
        reader.hasRemaining() ? ListCodec.readList(reader, DaySchedule::readFrom) : null);
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(settledEpoch);
    writer.writeVarLong(sealedEpoch);
    ListCodec.writeList(writer, totals, Totals::writeTo);
    calendar.writeTo(writer);
    schedule.writeTo(writer);
    if (sealedCloses != null) {
      ListCodec.writeList(writer, sealedCloses, DaySchedule::writeTo);
    }
    return writer.toByteArray();
  }
}
