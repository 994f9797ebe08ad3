package com.rivanne.replication.peer;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/** The {@code StateMachine.getStateDigest} after the entry with {@code index} and {@code term}. */
public record DigestSample(long index, long term, long digest) {
  public static final DigestSample NONE = new DigestSample(0, 0, 0);

  static DigestSample readFrom(ByteReader reader) {
    return new DigestSample(reader.readVarLong(), reader.readVarLong(), reader.readLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(index);
    writer.writeVarLong(term);
    writer.writeLong(digest);
  }
}
