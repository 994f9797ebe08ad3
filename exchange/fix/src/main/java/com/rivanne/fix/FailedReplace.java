package com.rivanne.fix;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/** The replace {@code key}, which left the order {@code originalId} unchanged. */
record FailedReplace(RequestKey key, String originalId, int tradingDay) {
  static FailedReplace readFrom(ByteReader reader) {
    var key = new RequestKey(reader.readVarInt(), reader.readString(), reader.readString());
    return new FailedReplace(key, reader.readString(), reader.readVarInt());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(key.firm());
    writer.writeString(key.symbol());
    writer.writeString(key.clientOrderId());
    writer.writeString(originalId);
    writer.writeVarInt(tradingDay);
  }
}
