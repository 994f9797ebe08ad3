package com.rivanne.cluster.day;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * An operator's change to the {@link TradingCalendar}. It names its day, so repeating it is safe.
 *
 * @param requestTimeMs see {@link ClosedDay}
 */
public record DayCommand(Type type, int day, long requestTimeMs) {
  /** The ordinal is the code on the wire and in the ledger's log. */
  public enum Type {
    CLOSE,
    /** Asserts that the day's archive is verified and durable, and lets nodes delete the day. */
    ARCHIVE
  }

  public void writeTo(ByteWriter writer) {
    writer.writeByte(type.ordinal());
    writer.writeVarInt(day);
    writer.writeVarLong(requestTimeMs);
  }

  public static DayCommand readFrom(ByteReader reader) {
    return new DayCommand(
        reader.readEnum(Type.values()), reader.readVarInt(), reader.readVarLong());
  }
}
