package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.Locale;

/**
 * What a shard keeps of an {@link InstrumentChange}.
 *
 * @param epoch the epoch in which it got its state, or 0 while it is scheduled. The positions of an
 *     adjusting split are final once this epoch has settled.
 */
public record ChangeRecord(int instrumentId, InstrumentChange change, State state, long epoch) {
  /** The ordinal is the code on the wire and on disk. */
  public enum State {
    SCHEDULED,
    /**
     * The day has come of a split, or of a change that waits for an earlier split. The instrument
     * is halted until its positions are adjusted.
     */
    ADJUSTING,
    APPLIED,
    WITHDRAWN,
    /** A split exceeded {@link ChangeCommand.BookSplit#MAX_TRANSFER_COUNT}, and changed nothing. */
    FAILED;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public boolean isPending() {
    return state == State.SCHEDULED || state == State.ADJUSTING;
  }

  public boolean isAppliedDelisting() {
    return state == State.APPLIED && change.terms() instanceof InstrumentChange.Delisting;
  }

  public ChangeRecord withState(State newState, long newEpoch) {
    return new ChangeRecord(instrumentId, change, newState, newEpoch);
  }

  public static ChangeRecord readFrom(ByteReader reader) {
    return new ChangeRecord(
        reader.readVarInt(),
        InstrumentChange.readFrom(reader),
        reader.readEnum(State.values()),
        reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(instrumentId);
    change.writeTo(writer);
    writer.writeByte(state.ordinal());
    writer.writeVarLong(epoch);
  }
}
