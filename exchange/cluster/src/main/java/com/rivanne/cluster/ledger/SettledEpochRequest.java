package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/** Asks a ledger replica for a {@link SettledEpochResponse}. */
public record SettledEpochRequest(long requestId) implements LedgerMessage {
  static final int TYPE = 3;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
  }

  static SettledEpochRequest readFields(ByteReader reader) {
    return new SettledEpochRequest(reader.readVarLong());
  }
}
