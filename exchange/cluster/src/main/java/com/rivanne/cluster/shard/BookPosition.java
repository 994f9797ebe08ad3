package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import org.jspecify.annotations.Nullable;

/**
 * Where a paged snapshot of books continues. Levels are ordered by instrument, then bids before
 * asks, then from the best price.
 *
 * @param afterPrice the last price sent, or {@link Prices#NONE} if the book has not been started
 */
public record BookPosition(int instrumentId, Side side, long afterPrice) {
  public static final BookPosition START = startOf(0);
  public static final BookPosition END = startOf(Integer.MAX_VALUE);

  public static BookPosition startOf(int instrumentId) {
    return new BookPosition(instrumentId, Side.BUY, Prices.NONE);
  }

  /** Returns whether the start of the book of {@code otherInstrumentId} precedes this position. */
  public boolean hasStartedBook(int otherInstrumentId) {
    return otherInstrumentId < instrumentId
        || (otherInstrumentId == instrumentId && afterPrice != Prices.NONE);
  }

  static @Nullable BookPosition readNullable(ByteReader frame) {
    return frame.readBoolean()
        ? new BookPosition(frame.readVarInt(), Side.fromCode(frame.readByte()), frame.readVarLong())
        : null;
  }

  static void writeNullable(ByteWriter frame, @Nullable BookPosition position) {
    frame.writeBoolean(position != null);
    if (position != null) {
      frame.writeVarInt(position.instrumentId);
      frame.writeByte(position.side.getCode());
      frame.writeVarLong(position.afterPrice);
    }
  }
}
