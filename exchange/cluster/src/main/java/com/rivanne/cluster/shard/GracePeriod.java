package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/** What remains of the grace period of the cancel-on-disconnect orders with {@code ownerId}. */
public record GracePeriod(long ownerId, long remainingMs) {
  public static GracePeriod readFrom(ByteReader reader) {
    return new GracePeriod(reader.readLong(), reader.readVarInt());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(ownerId);
    writer.writeVarInt(Math.toIntExact(remainingMs));
  }
}
