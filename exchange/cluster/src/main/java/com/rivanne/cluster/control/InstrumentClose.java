package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClosingPrice;

/** An instrument's final closing price of one trading day. */
public record InstrumentClose(int instrumentId, ClosingPrice close) {
  public static InstrumentClose readFrom(ByteReader reader) {
    int instrumentId = reader.readVarInt();
    ClosingPrice close = ClosingPriceCodec.readNullable(reader);
    if (close == null) {
      throw new MalformedDataException("no closing price for instrumentId " + instrumentId);
    }
    return new InstrumentClose(instrumentId, close);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(instrumentId);
    ClosingPriceCodec.writeNullable(writer, close);
  }
}
