package com.rivanne.cluster.recovery;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far a shard or the ledger has come, in terms that the other can check.
 *
 * @param settledEpoch on a shard, the epoch through which it has discarded its deltas
 * @param sealedEpoch on the ledger, the same as {@code settledEpoch}
 * @param totals each shard's totals at {@code settledEpoch} and at each later change, by epoch. A
 *     shard includes its open epoch.
 * @param calendar the ledger's published calendar
 * @param schedule the latest that the group knows, which the ledger may not have published yet
 * @param sealedCloses the closes of the days that a shard has ended, and none for the ledger
 * @param fillTerms a shard's, in ascending order, for the epochs that it can net again
 * @param rebuildEpoch the last epoch that the ledger takes from a forced recovery, or 0
 */
public record SettlementPosition(
    long settledEpoch,
    long sealedEpoch,
    List<Totals> totals,
    TradingCalendar calendar,
    DaySchedule schedule,
    List<DaySchedule> sealedCloses,
    List<FillTerm> fillTerms,
    long rebuildEpoch) {
  public static final SettlementPosition NONE =
      ofShard(0, 0, List.of(), DaySchedule.NONE, List.of(), List.of());

  public static SettlementPosition ofShard(
      long settledEpoch,
      long sealedEpoch,
      List<Totals> totals,
      DaySchedule schedule,
      List<DaySchedule> sealedCloses,
      List<FillTerm> fillTerms) {
    return new SettlementPosition(
        settledEpoch,
        sealedEpoch,
        totals,
        TradingCalendar.INITIAL,
        schedule,
        sealedCloses,
        fillTerms,
        0);
  }

  /** Returns whether the ledger lacks epochs that have settled, and waits for them. */
  public boolean isRebuilding() {
    return settledEpoch < rebuildEpoch;
  }

  /**
   * Returns the {@code sealedCloses} before that of {@code schedule}, and then {@code schedule}.
   */
  public List<DaySchedule> listCloses() {
    return Stream.concat(
            sealedCloses.stream().filter(close -> close.closingDay() < schedule.closingDay()),
            Stream.of(schedule))
        .toList();
  }

  /** Returns the Raft term of the last fill of {@code epoch}, which {@code fillTerms} covers. */
  public long getLastFillTerm(long epoch) {
    int index =
        Collections.binarySearch(
            fillTerms, new FillTerm(epoch, 0), Comparator.comparingLong(FillTerm::firstEpoch));
    return fillTerms.get(index >= 0 ? index : -index - 2).term();
  }

  /**
   * The Raft term of the last fill of each epoch from {@code firstEpoch} until the next element.
   */
  public record FillTerm(long firstEpoch, long term) {
    public static FillTerm readFrom(ByteReader reader) {
      return new FillTerm(reader.readVarLong(), reader.readVarLong());
    }

    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(firstEpoch);
      writer.writeVarLong(term);
    }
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
        ListCodec.readList(reader, DaySchedule::readFrom),
        ListCodec.readList(reader, FillTerm::readFrom),
        reader.readVarLong());
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(settledEpoch);
    writer.writeVarLong(sealedEpoch);
    ListCodec.writeList(writer, totals, Totals::writeTo);
    calendar.writeTo(writer);
    schedule.writeTo(writer);
    ListCodec.writeList(writer, sealedCloses, DaySchedule::writeTo);
    ListCodec.writeList(writer, fillTerms, FillTerm::writeTo);
    writer.writeVarLong(rebuildEpoch);
    return writer.toByteArray();
  }
}
