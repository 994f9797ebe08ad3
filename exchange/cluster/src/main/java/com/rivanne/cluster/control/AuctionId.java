package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * One auction of an instrument.
 *
 * @param number counts the instrument's auctions from 1
 */
public record AuctionId(int instrumentId, long number) {
  static AuctionId readFrom(ByteReader reader) {
    return new AuctionId(reader.readVarInt(), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(instrumentId);
    writer.writeVarLong(number);
  }
}
