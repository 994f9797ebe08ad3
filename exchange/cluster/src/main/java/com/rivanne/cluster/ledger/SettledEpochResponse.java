package com.rivanne.cluster.ledger;

import com.rivanne.cluster.EpochHash;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * The last epoch that a replica has applied.
 *
 * @param confirmed whether the read is linearizable, which only the leader can ensure
 * @param leaderId the node ID of the presumed leader, or -1
 * @param hash the hash of the last epoch with fills, through {@code settledEpoch}
 */
public record SettledEpochResponse(
    long requestId, boolean confirmed, int leaderId, long settledEpoch, EpochHash hash)
    implements LedgerMessage {
  static final int TYPE = 4;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writeFields(writer);
  }

  void writeFields(ByteWriter writer) {
    writer.writeVarLong(requestId);
    writer.writeBoolean(confirmed);
    writer.writeSignedVarLong(leaderId);
    writer.writeVarLong(settledEpoch);
    hash.writeTo(writer);
  }

  static SettledEpochResponse readFields(ByteReader reader) {
    return new SettledEpochResponse(
        reader.readVarLong(),
        reader.readBoolean(),
        (int) reader.readSignedVarLong(),
        reader.readVarLong(),
        EpochHash.readFrom(reader));
  }
}
