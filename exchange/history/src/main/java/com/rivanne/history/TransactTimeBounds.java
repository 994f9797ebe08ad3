package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;
import java.util.stream.Stream;

/**
 * Upper bounds on the transact times that a shard had logged by the end of a day. Immutable.
 *
 * @param closes of the last archived day and each later closed day
 * @param upgradeDay the day on which the shard began to log transact times, or 0 if it always has
 * @param beforeUpgradeDayUs bounds the values that were not logged on the days before that one
 * @param upgradeDayUs bounds those of that day
 */
record TransactTimeBounds(
    List<Close> closes, int upgradeDay, long beforeUpgradeDayUs, long upgradeDayUs) {
  static final TransactTimeBounds NONE = new TransactTimeBounds(List.of(), 0, 0, 0);

  /** The values through the end of {@code day}. Nothing modifies {@code times}. */
  record Close(int day, FirmTimeRanges times) {}

  /**
   * Returns the first day up to {@code latestDay} that may have logged a request with this value.
   */
  int findFirstDay(int firm, long transactTimeUs, int latestDay) {
    if (transactTimeUs <= beforeUpgradeDayUs) {
      return 1;
    }
    int firstDay = transactTimeUs <= upgradeDayUs ? Math.min(upgradeDay, latestDay) : latestDay;
    for (int index = closes.size() - 1;
        index >= 0 && closes.get(index).times().containsTime(firm, transactTimeUs);
        index--) {
      firstDay = Math.min(firstDay, closes.get(index).day());
    }
    return firstDay;
  }

  TransactTimeBounds withClose(Close close) {
    return withCloses(Stream.concat(closes.stream(), Stream.of(close)));
  }

  /** Drops the closes before {@code archivedDay}, whose own close bounds them. */
  TransactTimeBounds withArchivedDay(int archivedDay) {
    return withCloses(closes.stream().filter(close -> close.day() >= archivedDay));
  }

  /** Lowers {@link #beforeUpgradeDayUs} and {@link #upgradeDayUs} to at most these limits. */
  TransactTimeBounds withUpgradeLimits(long beforeDayLimitUs, long dayLimitUs) {
    return new TransactTimeBounds(
        closes,
        upgradeDay,
        Math.min(beforeUpgradeDayUs, beforeDayLimitUs),
        Math.min(upgradeDayUs, dayLimitUs));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(closes.size());
    FirmTimeRanges earlier = new FirmTimeRanges();
    for (Close close : closes) {
      writer.writeVarInt(close.day());
      close.times().writeChanges(writer, earlier);
      earlier = close.times();
    }
    writer.writeVarInt(upgradeDay);
    writer.writeVarLong(beforeUpgradeDayUs);
    writer.writeVarLong(upgradeDayUs);
  }

  /** Leaves the values of the last close in {@code times}, which must be empty. */
  static TransactTimeBounds readFrom(ByteReader reader, FirmTimeRanges times) {
    return new TransactTimeBounds(
        ListCodec.readList(reader, close -> readClose(close, times)),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  long estimateHeapBytes() {
    return FirmTimeRanges.estimateHeapBytes(closes.stream().map(Close::times).toList());
  }

  private static Close readClose(ByteReader reader, FirmTimeRanges times) {
    int day = reader.readVarInt();
    times.readChanges(reader);
    return new Close(day, times.copyRanges());
  }

  private TransactTimeBounds withCloses(Stream<Close> newCloses) {
    return new TransactTimeBounds(newCloses.toList(), upgradeDay, beforeUpgradeDayUs, upgradeDayUs);
  }
}
