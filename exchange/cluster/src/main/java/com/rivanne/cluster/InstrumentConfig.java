package com.rivanne.cluster;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * A tradable instrument.
 *
 * @param id index in {@link ClusterConfig#instruments()}
 * @param tickSize price increment, in units of 0.0001
 */
public record InstrumentConfig(int id, String symbol, long tickSize, int shard) {
  public static InstrumentConfig readFrom(ByteReader reader) {
    return new InstrumentConfig(
        reader.readVarInt(), reader.readString(), reader.readVarLong(), reader.readVarInt());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(id);
    writer.writeString(symbol);
    writer.writeVarLong(tickSize);
    writer.writeVarInt(shard);
  }

  /** As {@link #equals}, but for the tick size, which can change. */
  public boolean isSameInstrument(InstrumentConfig other) {
    return withTickSize(other.tickSize).equals(other);
  }

  public InstrumentConfig withTickSize(long value) {
    return new InstrumentConfig(id, symbol, value, shard);
  }
}
