package com.rivanne.cluster.ledger;

import com.rivanne.cluster.schedule.ScheduleState;
import com.rivanne.cluster.schedule.UpcomingSteps;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * A replica's record of the trading schedule.
 *
 * @param confirmed whether the replica leads, and the read is linearizable
 * @param inEffect whether every shard has applied the step that is due now, and no day close is due
 * @param readyToReopen whether every shard is in the phase for now, after the confirmation of the
 *     request; also true if the venue has no such closure
 */
public record ScheduleResponse(
    long requestId,
    boolean confirmed,
    ScheduleState state,
    boolean inEffect,
    boolean readyToReopen,
    UpcomingSteps upcoming)
    implements LedgerMessage {
  static final int TYPE = 13;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
    writer.writeBoolean(confirmed);
    state.writeTo(writer);
    writer.writeBoolean(inEffect);
    writer.writeBoolean(readyToReopen);
    upcoming.writeTo(writer);
  }

  static ScheduleResponse readFields(ByteReader reader) {
    return new ScheduleResponse(
        reader.readVarLong(),
        reader.readBoolean(),
        ScheduleState.readFrom(reader),
        reader.readBoolean(),
        reader.readBoolean(),
        UpcomingSteps.readFrom(reader));
  }
}
