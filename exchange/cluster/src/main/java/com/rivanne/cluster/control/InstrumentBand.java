package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;

/** The price band in force for one instrument. */
public record InstrumentBand(int instrumentId, PriceBand band) {
  public static InstrumentBand readFrom(ByteReader reader) {
    int instrumentId = reader.readVarInt();
    PriceBand band = PriceBand.readNullable(reader);
    if (band == null) {
      throw new MalformedDataException("no band for instrumentId " + instrumentId);
    }
    return new InstrumentBand(instrumentId, band);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(instrumentId);
    PriceBand.writeNullable(writer, band);
  }
}
