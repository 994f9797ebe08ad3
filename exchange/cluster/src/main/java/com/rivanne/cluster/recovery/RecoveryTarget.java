package com.rivanne.cluster.recovery;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;

/**
 * How far a recovered group must advance. It has no fills in the epochs that it skips.
 *
 * @param survivorEpoch the last epoch that the survivor's whole log has sealed
 * @param settledEpoch the last epoch that any group has seen settle
 * @param calendar the ledger's as of {@code settledEpoch}. For the ledger itself it has only the
 *     schedule.
 * @param earlierCloses for the ledger, those before the schedule's that the survivor may lack
 */
public record RecoveryTarget(
    long survivorEpoch,
    long settledEpoch,
    TradingCalendar calendar,
    List<DaySchedule> earlierCloses) {
  public RecoveryTarget(long survivorEpoch, long settledEpoch, TradingCalendar calendar) {
    this(survivorEpoch, settledEpoch, calendar, List.of());
  }

  public static RecoveryTarget decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    return new RecoveryTarget(
        reader.readVarLong(),
        reader.readVarLong(),
        TradingCalendar.readFrom(reader),
        reader.hasRemaining() ? ListCodec.readList(reader, DaySchedule::readFrom) : List.of());
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(survivorEpoch);
    writer.writeVarLong(settledEpoch);
    calendar.writeTo(writer);
    ListCodec.writeList(writer, earlierCloses, DaySchedule::writeTo);
    return writer.toByteArray();
  }
}
