package com.rivanne.storage.wal;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/** One record of a batch. Fields that its type does not use are zero or empty. */
record WalRecord(Type type, int groupId, long index, long term, byte[] payload) {
  private static final Type[] TYPES = Type.values();

  /** The ordinal is the code on disk. */
  enum Type {
    ENTRY,
    HARD_STATE,
    RESET,
    RELEASE
  }

  static WalRecord readFrom(ByteReader reader) {
    return new WalRecord(
        reader.readEnum(TYPES),
        (int) reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readByteArray());
  }

  void writeTo(ByteWriter writer) {
    writer.writeByte(type.ordinal());
    writer.writeSignedVarLong(groupId);
    writer.writeVarLong(index);
    writer.writeVarLong(term);
    writer.writeByteArray(payload);
  }
}
