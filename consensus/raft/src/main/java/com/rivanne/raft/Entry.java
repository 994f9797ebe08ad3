package com.rivanne.raft;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/** A log entry. Its payload is shared and must never be changed. */
public record Entry(long term, EntryType type, byte[] payload) {
  private static final EntryType[] TYPES = EntryType.values();

  public static Entry readFrom(ByteReader reader) {
    return new Entry(reader.readVarLong(), reader.readEnum(TYPES), reader.readByteArray());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(term);
    writer.writeByte(type.ordinal());
    writer.writeByteArray(payload);
  }
}
