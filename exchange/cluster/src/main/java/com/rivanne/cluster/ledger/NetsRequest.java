package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;

/**
 * Asks any ledger replica for a {@link NetsPage}. It replaces the connection's unanswered request,
 * if there is one.
 *
 * @param throughEpoch the last epoch to read, or {@link Long#MAX_VALUE}
 * @param maxRowBytes the page ends with the firm that reaches this size or the replica's own limit
 * @param maxWaitMs how long the replica may wait for the epoch of {@code from} to settle
 * @param includeSummaries whether every epoch with fills ends in a slice that has its summary
 */
public record NetsRequest(
    long requestId,
    NetsPosition from,
    long throughEpoch,
    FirmSet firms,
    int maxRowBytes,
    int maxWaitMs,
    boolean includeSummaries)
    implements LedgerMessage {
  static final int TYPE = 1;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
    from.writeTo(writer);
    writer.writeVarLong(throughEpoch);
    firms.writeTo(writer);
    writer.writeVarInt(maxRowBytes);
    writer.writeVarInt(maxWaitMs);
    writer.writeBoolean(includeSummaries);
  }

  static NetsRequest readFields(ByteReader reader) {
    return new NetsRequest(
        reader.readVarLong(),
        NetsPosition.readFrom(reader),
        reader.readVarLong(),
        FirmSet.readFrom(reader),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readBoolean());
  }
}
