package com.rivanne.cluster.ledger;

import com.rivanne.cluster.day.DayCommand;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Asks a ledger replica for a {@link CalendarResponse}.
 *
 * @param command the leader proposes it if it applies; the response does not wait for its effect
 */
public record CalendarRequest(long requestId, @Nullable DayCommand command)
    implements LedgerMessage {
  static final int TYPE = 7;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
    writer.writeBoolean(command != null);
    if (command != null) {
      command.writeTo(writer);
    }
  }

  static CalendarRequest readFields(ByteReader reader) {
    return new CalendarRequest(
        reader.readVarLong(), reader.readBoolean() ? DayCommand.readFrom(reader) : null);
  }
}
