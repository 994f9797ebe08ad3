package com.rivanne.replicationapi;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * A replica's state after a {@link RecoveryRequest}.
 *
 * @param done false if the step is unfinished, or the replica's role does not allow it
 * @param commitIndex the last index that the replica knows, or knew before a restart, to be
 *     committed
 * @param encodedPosition empty unless the step reads a position
 */
public record RecoveryResponse(
    boolean done,
    long term,
    long lastLogTerm,
    long lastLogIndex,
    long commitIndex,
    byte[] encodedPosition) {
  public static RecoveryResponse readFrom(ByteReader reader) {
    return new RecoveryResponse(
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBytes(reader.getRemaining()));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(done);
    writer.writeVarLong(term);
    writer.writeVarLong(lastLogTerm);
    writer.writeVarLong(lastLogIndex);
    writer.writeVarLong(commitIndex);
    writer.writeBytes(encodedPosition);
  }
}
