package com.rivanne.cluster.day;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Limits;

/**
 * What shards must know of the {@link TradingCalendar}. No component ever falls.
 *
 * @param closingDay the last day whose close has been scheduled
 * @param closeEpoch the last epoch of {@code closingDay}
 * @param archivedDay the last day that is archived
 */
public record DaySchedule(int closingDay, long closeEpoch, int archivedDay) {
  public static final DaySchedule NONE = new DaySchedule(0, 0, 0);

  /** Returns the later of two schedules of one ledger. */
  public DaySchedule selectLater(DaySchedule other) {
    return other.closingDay > closingDay || other.archivedDay > archivedDay ? other : this;
  }

  /** Returns the epoch that was the last settled one when the ledger scheduled the close. */
  public long getSchedulingEpoch() {
    return closeEpoch - Limits.MAX_LAG_EPOCHS - 1;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(closingDay);
    writer.writeVarLong(closeEpoch);
    writer.writeVarInt(archivedDay);
  }

  public static DaySchedule readFrom(ByteReader reader) {
    return new DaySchedule(reader.readVarInt(), reader.readVarLong(), reader.readVarInt());
  }
}
