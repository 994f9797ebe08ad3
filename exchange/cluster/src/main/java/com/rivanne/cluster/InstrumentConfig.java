package com.rivanne.cluster;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.regex.Pattern;

/**
 * A tradable instrument.
 *
 * @param id index in {@link ClusterConfig#instruments()}
 * @param tickSize price increment, in units of 0.0001
 */
public record InstrumentConfig(int id, String symbol, long tickSize, int shard) {
  private static final Pattern SYMBOL_SYNTAX = Pattern.compile("\\p{Print}{1,64}");

  public static boolean isValidSymbol(String symbol) {
    return SYMBOL_SYNTAX.matcher(symbol).matches();
  }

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
}
