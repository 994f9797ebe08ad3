package com.rivanne.cluster.schedule;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The operator's latest choice of a schedule.
 *
 * @param revision counts the choices. Only the next one applies, so a delayed copy has no effect.
 * @param schedule null for continuous trading
 */
public record ScheduleChange(long revision, @Nullable TradingSchedule schedule) {
  public static final ScheduleChange NONE = new ScheduleChange(0, null);

  public static ScheduleChange readFrom(ByteReader reader) {
    return new ScheduleChange(reader.readVarLong(), TradingSchedule.readNullable(reader));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
    TradingSchedule.writeNullable(writer, schedule);
  }
}
