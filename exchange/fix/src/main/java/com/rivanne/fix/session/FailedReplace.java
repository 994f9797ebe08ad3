package com.rivanne.fix.session;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.fix.message.RequestKey;

/** The replace {@code key}, which left the order {@code originalId} unchanged. */
public record FailedReplace(RequestKey key, String originalId, int tradingDay) {
  static FailedReplace readFrom(ByteReader reader) {
    var key = new RequestKey(reader.readVarInt(), reader.readString(), reader.readString());
    return new FailedReplace(key, reader.readString(), reader.readVarInt());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(key.firm());
    writer.writeString(key.symbol());
    writer.writeString(key.clientOrderId());
    writer.writeString(originalId);
    writer.writeVarInt(tradingDay);
  }
}
