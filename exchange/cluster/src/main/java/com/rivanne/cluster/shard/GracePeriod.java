package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/** The time for which a cancel-on-disconnect session may have no connection. */
public record GracePeriod(long sessionId, long periodMs) {
  public static GracePeriod readFrom(ByteReader reader) {
    return new GracePeriod(reader.readLong(), reader.readVarInt());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(sessionId);
    writer.writeVarInt(Math.toIntExact(periodMs));
  }
}
