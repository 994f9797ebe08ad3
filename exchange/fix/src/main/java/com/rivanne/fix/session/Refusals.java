package com.rivanne.fix.session;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * What a stored session state tells about cancels and mass cancels that were answered as having
 * done nothing. No shard records such an answer, so only this keeps a resend from executing.
 *
 * @param lastSequence no later inbound MsgSeqNum was refused before the state was saved
 * @param markerSequence an outbound MsgSeqNum that the connection reached before any later refusal,
 *     or {@link #NO_MARKER} if the connection ended with this state
 */
public record Refusals(int lastSequence, int markerSequence) {
  public static final int NO_MARKER = 0;
  public static final Refusals NONE = new Refusals(0, NO_MARKER);

  static Refusals readFrom(ByteReader reader) {
    return new Refusals(reader.readVarInt(), reader.readVarInt());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(lastSequence);
    writer.writeVarInt(markerSequence);
  }

  /**
   * Returns the last inbound MsgSeqNum whose refusal the initiator may have received.
   *
   * @param firstMissedSequence the first outbound MsgSeqNum that it lacks, or {@link
   *     Integer#MAX_VALUE} while that is not known
   */
  int findLastSequence(int logonSequence, int firstMissedSequence) {
    boolean marked = markerSequence != NO_MARKER && firstMissedSequence >= markerSequence;
    return marked ? logonSequence - 1 : lastSequence;
  }
}
