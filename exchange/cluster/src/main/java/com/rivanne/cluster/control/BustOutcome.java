package com.rivanne.cluster.control;

import com.rivanne.cluster.history.Bust;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The final answer to a {@link BustTrade}.
 *
 * @param lastSequence the sequence of the instrument's last fill, or 0
 * @param bust the only bust of the fill, or null if the command is refused
 */
public record BustOutcome(Status status, long lastSequence, @Nullable Bust bust)
    implements ControlResponse {
  /** Bounds the memory and the snapshots of a shard. */
  public static final int MAX_BUSTS_PER_DAY = 50_000;

  static final int TYPE = 10;

  /** The ordinal is the code on the wire. */
  public enum Status {
    /** This command, in any of its attempts, has caused the bust. */
    BUSTED,
    ALREADY_BUSTED,
    UNKNOWN_FILL,
    DAY_CLOSED,
    /** The shard's open day has {@link #MAX_BUSTS_PER_DAY} busts. */
    LIMIT_REACHED
  }

  /** Returns the epoch of the reversal, or 0 if the command is refused. */
  public long getEpoch() {
    return bust == null ? 0 : bust.epoch();
  }

  static BustOutcome readFrom(ByteReader frame) {
    return new BustOutcome(
        frame.readEnum(Status.values()),
        frame.readVarLong(),
        frame.hasRemaining() ? Bust.readFrom(frame) : null);
  }

  @Override
  public void writeTo(ByteWriter frame) {
    frame.writeByte(TYPE);
    frame.writeByte(status.ordinal());
    frame.writeVarLong(lastSequence);
    if (bust != null) {
      bust.writeTo(frame);
    }
  }
}
