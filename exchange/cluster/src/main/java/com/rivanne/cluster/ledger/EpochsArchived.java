package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/** The answer to a request for nets through, or balances before, {@code archivedEpoch}. */
public record EpochsArchived(long requestId, long archivedEpoch) implements LedgerMessage {
  static final int TYPE = 9;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
    writer.writeVarLong(archivedEpoch);
  }

  static EpochsArchived readFields(ByteReader reader) {
    return new EpochsArchived(reader.readVarLong(), reader.readVarLong());
  }
}
