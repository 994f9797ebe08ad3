package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.Timestamps;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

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

  /** Each firm's highest value through the end of {@code day}. Nothing modifies the map. */
  record Close(int day, Long2LongHashMap timesByFirm) {}

  /**
   * Returns the first day up to {@code latestDay} that may have logged a request with this value.
   */
  int findFirstDay(int firm, long transactTimeUs, int latestDay) {
    if (transactTimeUs <= beforeUpgradeDayUs) {
      return 1;
    }
    int firstDay = transactTimeUs <= upgradeDayUs ? Math.min(upgradeDay, latestDay) : latestDay;
    for (int index = closes.size() - 1;
        index >= 0 && transactTimeUs <= closes.get(index).timesByFirm().get(firm);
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
    for (Close close : closes) {
      writer.writeVarInt(close.day());
      writeTimes(writer, close.timesByFirm());
    }
    writer.writeVarInt(upgradeDay);
    writer.writeVarLong(beforeUpgradeDayUs);
    writer.writeVarLong(upgradeDayUs);
  }

  static TransactTimeBounds readFrom(ByteReader reader) {
    return new TransactTimeBounds(
        ListCodec.readList(reader, close -> new Close(close.readVarInt(), readTimes(close))),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  /** Sorts the firms, so that the bytes do not depend on the map's history. */
  static void writeTimes(ByteWriter writer, Long2LongHashMap timesByFirm) {
    // The map's own iterators are cached in it, and therefore not thread-safe.
    LongStream.Builder firms = LongStream.builder();
    timesByFirm.forEachLong((firm, _) -> firms.add(firm));
    writer.writeVarInt(timesByFirm.size());
    firms.build().sorted().forEach(firm -> writer.writeVarLongPair(firm, timesByFirm.get(firm)));
  }

  static Long2LongHashMap readTimes(ByteReader reader) {
    Long2LongHashMap timesByFirm = new Long2LongHashMap(Timestamps.NONE);
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      timesByFirm.put(reader.readVarLong(), reader.readVarLong());
    }
    return timesByFirm;
  }

  private TransactTimeBounds withCloses(Stream<Close> newCloses) {
    return new TransactTimeBounds(newCloses.toList(), upgradeDay, beforeUpgradeDayUs, upgradeDayUs);
  }
}
