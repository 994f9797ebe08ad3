package com.rivanne.cluster.ledger;

import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * The calendar of a replica, as of the settled epoch in {@code head}, with any close that has been
 * committed since.
 */
public record CalendarResponse(SettledEpochResponse head, TradingCalendar calendar)
    implements LedgerMessage {
  static final int TYPE = 8;

  @Override
  public long requestId() {
    return head.requestId();
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    head.writeFields(writer);
    calendar.writeTo(writer);
  }

  static CalendarResponse readFields(ByteReader reader) {
    return new CalendarResponse(
        SettledEpochResponse.readFields(reader), TradingCalendar.readFrom(reader));
  }
}
