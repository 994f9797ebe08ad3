package com.rivanne.cluster.ledger;

import com.rivanne.cluster.schedule.ScheduleChange;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Asks a ledger replica for a {@link ScheduleResponse}.
 *
 * @param change the leader proposes it if it applies; the response does not wait for its effect
 * @param confirmedRevision the revision of a closure whose end the operator confirms, or 0
 */
public record ScheduleRequest(
    long requestId, @Nullable ScheduleChange change, long confirmedRevision)
    implements LedgerMessage {
  static final int TYPE = 12;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
    writer.writeBoolean(change != null);
    if (change != null) {
      change.writeTo(writer);
    }
    writer.writeVarLong(confirmedRevision);
  }

  static ScheduleRequest readFields(ByteReader reader) {
    return new ScheduleRequest(
        reader.readVarLong(),
        reader.readBoolean() ? ScheduleChange.readFrom(reader) : null,
        reader.readVarLong());
  }
}
